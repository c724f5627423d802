# A half-written file passes for whole after a restore, if a rename has since replaced it

**Status:** partly fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** A checkpoint had one synced chunk when the backup was taken. Another host read it, its writer added a second chunk and closed it, and the next save replaced it by a rename.
After a restore it had one chunk, was not listed, and could be synced and linked. A snapshot in place of the read has the same effect, at any length, once it has been deleted. With neither, the file is listed.

**Found by.** An outside test of the recovery commands.

**Cause.** A restore tells an unfinished file only by the later bytes that it finds on the drives (`shows_unfinished` in `meta/src/restore/damage.rs`). The rename keeps the chunks of the generations that the backup may name, and frees those of later ones (`replacement` in `meta/src/tree/backups.rs`).
A file that was empty at the backup, and has been deleted since, is not listed either.

**Fix.** If a backup may name some chunks of the file that a rename replaces, meta also keeps the last of that file's later chunks (`keeping_of_later_chunk`).

**Cost.** One more chunk for each such file, until two further backups are complete.

**Left.** Nothing on the drives shows that a file which was empty at the backup was written and then deleted or replaced. Marking every empty file that was open would fail the sync of each lock file. Keeping a chunk of every deleted file would hold much space.

**Test.** `test_a_half_written_file_that_a_rename_has_since_replaced_does_not_pass_for_whole` in `testing/regressions/test_gaps_in_backups.py`. For what remains, `test_a_file_that_was_empty_at_the_backup_and_has_been_deleted_does_not_pass_for_whole` is expected to fail.
