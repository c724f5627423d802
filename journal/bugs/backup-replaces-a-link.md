# A backup replaces the symbolic link or FIFO that it is sent to

**Status:** fixed. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** `catena backup --to` a symbolic link succeeded, but the link's target kept the older backup. A FIFO became a regular file.

**Found by.** An independent reading of the code against the promises, and then a test on a lab.

**Cause.** `catena/src/backup/file.rs` renames its temporary file over whatever has the name.

**Fix.** The backup follows symbolic links, and refuses to replace anything but a regular file.

**Cost.** None.

**Test.** `test_a_backup_to_a_symbolic_link_reaches_its_target_or_fails` in `testing/regressions/test_recovery_commands.py`.
