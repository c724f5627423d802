# A dead writer's synced file is unreadable while any of its chains has one copy

**Status:** open. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** A writer's host and two storage servers were down. Other files could be read from the remaining server, but reads of the writer's
synced bytes waited without limit.

**Cause.** The repair after a lost writer needs a fence on all the file's chains. A fence is a write, and a chain with one copy takes none.

**Fix.** Not yet attempted. Let reads go on, and put the fence in force before the chain takes writes again.

**Test.** `test_a_dead_writers_synced_bytes_can_be_read_from_one_copy` in `testing/regressions/test_client_stalls.py`.
