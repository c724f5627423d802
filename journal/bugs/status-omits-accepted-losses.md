# The status says `healthy` after `catena abandon` or `catena accept`, although files give `EIO`

**Status:** fixed. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** After either command, `catena status` reported no lost data while files with missing bytes remained.

**Found by.** A comparison of the documents with the code. A lab confirmed it.

**Cause.** The condition `files_lost` covered only the chunks that a restore had found lost.

**Fix.** A meta leader searches its namespace for files on abandoned chains (`meta/src/abandoned_files.rs`). That needs no record, so it also works for a volume that was down during the command.

Only a comparison with the chains shows other missing chunks. From level 6, `catena accept` and `catena fsck` record those that they find (`meta/src/check/losses.rs`).
A chunk in doubt is recorded only when it is accepted, because a returning drive would otherwise leave a false alarm. No read depends on these records.

**Cost.** `catena status` exits with 6 until the files, and their snapshots, are deleted or replaced. If a file is repaired in place, or by a merge after it was accepted, the condition lasts until the next `catena fsck`.
Once a chain has been abandoned, each meta leader repeats its search, with pauses a hundred times as long. Meta has one more request.

**Test.** `test_the_status_reports_an_accepted_file_while_it_lacks_bytes` and `test_the_status_reports_a_file_on_an_abandoned_chain_until_it_is_deleted` in `testing/regressions/test_accepted_losses.py`.
