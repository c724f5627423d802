# After a chain resumes from an older copy, lost appends read as zeros

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** One server was down while 1,000 bytes were appended to a file and synced. The other two drives were then destroyed.
After `catena trust --accept-data-loss` those bytes read as zeros, and `catena fsck` found no damage. The same happens if the trusted drive was rolled back.

**Found by.** An outside tester of the operator's commands.

**Cause.** A chunk that was shorter than its file read as zeros, as a hole does. The command told meta nothing.

**Attempt.** In commit 6cb65877 the command asked the older copies for their chunks' lengths, and meta recorded the bytes beyond them as lost, as after a restore.
That had to come before the chains resumed, because a waiting append fills the gap with zeros. It stopped the zeros, but a tester found that it lost data, so we undid it:

- The record was permanent. If the newer drives returned, intact bytes gave `EIO`, even if the command had been interrupted and no chain had resumed.
- A shared writer's waiting write could land in a recorded range. Its sync succeeded, and its bytes gave `EIO`.
- It took the committed length of a chunk, but the chain resumes with the staged one, so the copy's last appends counted as lost.

**Fix.** [Two rules](../data-in-doubt.md), at format level 5. A file that was written after the copy was current is in doubt, and that record is withdrawn if the newer copies return.
And a short chunk of a file that has never had a gap gives `EIO` whatever the cause, and the head refuses a write that would fill the loss with zeros. `catena fsck` lists both.
A file that is restored from a snapshot is dense if its original was.

**Other files.** `catena accept` refuses a file with a chunk in doubt that is shorter than the file's size implies, whether or not the file is dense. It lists the ranges, and the file keeps giving `EIO` there.
An operator who knows that those ranges were gaps, or who wants the rest of the file anyway, adds `--accept-zeros`.

Once the file is accepted in that way, lost appends read as zeros if it has ever had a gap or a hole, or was first written below format level 5.
Extending it with `ftruncate` after the loss has the same effect. One bit says whether a file is dense (`types/src/in_place.rs`), and other files' short chunks are padded.
Storing the end of the last gap in its place would let the chunks past it be checked. A later extension would also have to keep the earlier size.
That has not been built. The `gaps_end` that meta has will not do: it is forgotten beyond 100,000 files and by a restore, and a punched chunk does not raise it. A value that is too low would give `EIO` in intact sparse files.
Nor can `catena accept` record the lost ranges, because only truncation clears them, so bytes that a later merge or write put back would give `EIO`.

**Test.** `test_lost_appends_give_an_error_in_a_file_that_is_not_dense` in `testing/regressions/test_missed_doubts.py`. The test before it has a restored file.
`test_synced_appends_that_an_older_copy_lacks_give_an_error` and `test_a_short_chunk_gives_an_error_although_its_drive_was_called_current` in `testing/regressions/test_older_copies.py`.
