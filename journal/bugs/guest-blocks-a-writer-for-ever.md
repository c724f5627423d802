# A client with no right to a volume blocks its writers for ever

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** The client claimed a lease on a file from a new session every 4 s, and a write to that file never returned.

**Found by.** An independent review of security.

**Cause.** A session that names any predecessor may send claims, and meta grants a claimed read lease although it never gave it, and although a writer
is waiting.

**Fix.** Meta honours a claimed read lease only from a session that it inherited at a failover, and that has yet to finish claiming. It reports
any other as lost. A reader could also starve a rename, by taking the names lease on one of its files before it returned that on the other. So once
a call has waited for 250 ms, meta withholds every names lease and directory's lease that the call needs, also those that nobody has.

**Test.** `test_a_guests_claims_do_not_block_a_writer` in `testing/regressions/test_hostile_clients.py`.
`a_new_session_gets_no_lease_by_claiming_it` and `a_guest_cannot_starve_a_rename_by_holding_each_of_its_files_in_turn` in `crates/meta/src/volume/tests/access.rs`.
