# After a chain resumes from an older copy, lost appends read as zeros

**Status:** open. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** One server was down while 1,000 bytes were appended to a file and synced. The other two drives were then destroyed.
After `catena trust --accept-data-loss` those bytes read as zeros, and `catena fsck` found no damage. The same happens if the trusted drive was rolled back.

**Found by.** An outside tester of the operator's commands.

**Cause.** A chunk that is shorter than its file reads as zeros, as a hole does. The command tells meta nothing.

**Attempt.** In commit 6cb65877 the command asked the older copies for their chunks' lengths, and meta recorded the bytes beyond them as lost, as after a restore.
That had to come before the chains resumed, because a waiting append fills the gap with zeros. It stopped the zeros, but a tester found that it lost data, so we undid it:

- The record was permanent. If the newer drives returned, intact bytes gave `EIO`, even if the command had been interrupted and no chain had resumed.
- A shared writer's waiting write could land in a recorded range. Its sync succeeded, and its bytes gave `EIO`.
- It took the committed length of a chunk, but the chain resumes with the staged one, so the copy's last appends counted as lost.

The last two look simple to correct. The first needs a record that is withdrawn when the chain takes a newer copy, but not when a later append pads the chunk.

**Test.** `test_synced_appends_that_an_older_copy_lacks_give_an_error` in `testing/regressions/test_older_copies.py`.
