# A shared write that gives `ENOSPC` can have stored one of its chunks

**Status:** open. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** One of four servers was down, so one drive filled before the others. Two hosts wrote 2 MiB at a time across the chunks of one file. `pwrite` gave `ENOSPC`, and the other host read 1 MiB of its bytes.
By reading, an overwrite replaces synced bytes in this way, while its error says that nothing has changed.

**Found by.** An outside test of the core.

**Cause.** By reading: `write_through` (`client/src/write/shared.rs`) sends all pieces at once, and returns one's error although others have landed. Meta's check passes, because it counts the whole cluster's room, and a shared writer cannot move a chunk off a full chain.

**Fix.** None has been built. Redo the remaining pieces as the file's owner, which can move them. If that fails too, return a short count if the stored pieces are a prefix, and otherwise `EIO`.

**Test.** `test_a_shared_write_that_gives_enospc_has_changed_nothing` in `testing/regressions/test_unasked_room.py` is expected to fail. It fills the drive with `catena lab drive-fault`, which is quicker than writing.
