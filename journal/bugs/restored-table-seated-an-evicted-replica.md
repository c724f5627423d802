# A restored chain table made an evicted replica a member again

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** `catena restore table` heard every server, but two of them had started without a drive. It gave no warning, and a replica that had been evicted served bytes from before a synced overwrite.

**Found by.** An independent review of the control plane.

**Cause.** The restore waited for servers, and not for drives. A drive that was evicted while it was down still takes itself for a member, and its chain version was the highest that was reported.

**Fix.** If a holder of a chain has not reported, and enough drives are missing to have taken a write, the restore names them and needs `--without`.
A drive saves its chains a moment after it learns of them. So if any drive has a write from a later chain version than all drives remember, the chain is restored as unproven, with that drive as its only member.
A drive that has restarted, and that the backup does not know, no longer counts as having kept its continuity token.

**Cost.** A restore after machines were replaced under their old names now needs `--without`.

**Test.** `drives_that_may_have_gone_on_without_an_evicted_member_are_named` and `a_chain_with_writes_from_a_version_that_no_drive_remembers_is_compared_before_it_serves` in `crates/manager/src/planner/tests/restores.rs`, and `a_drive_that_the_backup_does_not_know_proves_nothing_after_a_reboot` in `outages.rs` there.
