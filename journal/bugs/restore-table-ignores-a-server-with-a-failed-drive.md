# `restore table` never hears a server that has a failed drive

**Status:** fixed. **Kind:** hang or crash. **Area:** metadata and backups.

**How it showed.** The restore failed, and said that a running server had not been heard. It suggested `--without`, which can lose data.

**Found by.** An independent review of the control plane.

**Cause.** A closed drive's report has no list of chains, and the restore ignores a heartbeat in which any report lacks one.

**Fix.** A closed drive's report keeps its chains. A server of the previous release is heard too, and its failed drive counts as missing.

**Test.** `a_server_of_the_previous_release_is_heard_although_it_lists_no_chains_for_a_failed_drive` in `crates/manager/src/planner/tests/restores.rs`, and
`test_the_chain_table_can_be_restored_while_a_drive_has_failed` in `testing/regressions/test_operators_commands.py`.
