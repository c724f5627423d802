# A shared write that gave `ENOSPC` could have stored one of its chunks

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** One of four servers was down, so one drive filled before the others. Two hosts wrote 2 MiB at a time across the chunks of one file. `pwrite` gave `ENOSPC`, and the other host read 1 MiB of its bytes.
By reading, an overwrite replaces synced bytes in this way, while its error says that nothing has changed.

**Found by.** An outside test of the core.

**Cause.** `write_through` (`client/src/write/shared.rs`) sends all pieces at once, and returned one's error although others had landed. Meta's check passes, because it counts the whole cluster's room, and a shared writer cannot move a chunk off a full chain.

**Fix.** The host redoes the refused pieces as the file's owner, which can move them. If there is no room for that, the write gives `EIO`, and still counts as refused. So does any other write that runs out of room after a part of one request has been stored.

**Cost.** Such a write fences the file, and recalls its other writers.

**Test.** `test_a_shared_write_that_gives_enospc_has_changed_nothing` in `testing/regressions/test_unasked_room.py`. It fills the drive with `catena lab drive-fault`, which is quicker than writing.
