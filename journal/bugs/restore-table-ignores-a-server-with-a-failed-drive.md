# `restore table` never hears a server that has a failed drive

**Status:** fixed. **Kind:** hang or crash. **Area:** metadata and backups.

**How it showed.** The restore failed, and said that a running server had not been heard. It suggested `--without`, which can lose data.

**Found by.** An independent review of the control plane.

**Cause.** A closed drive's report has no list of chains, and the restore ignores a heartbeat in which any report lacks one.

**Fix.** A closed drive's report keeps its chains.

**Test.** `test_the_chain_table_can_be_restored_while_a_drive_has_failed` in `testing/regressions/test_operators_commands.py`.
