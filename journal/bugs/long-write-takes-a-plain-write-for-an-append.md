# A long write takes another host's plain write for an append

**Status:** open. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** Two hosts each wrote the first 40 MiB of an empty file with one `pwrite`. One was remounted, or cut off for 13 s, between two steps. Its call returned 32 MiB, although nobody had appended. No byte was lost.

**Found by.** An independent test of [the fix for appends beside long writes](long-write-overwrites-a-later-append.md), on a lab. Before that fix, the call wrote everything.

**Cause.** Once meta may have stopped [holding appends back](../long-writes.md), the next step fails if the file has grown from the last step's end with no gap (`check_step` in `client/src/write/long_writes.rs`). A plain write across that offset leaves no gap either.

**Fix.** None has been tried. The writer would have to learn from meta whether an append was placed there.

**Test.** `test_a_long_write_outlasts_a_remount_although_another_host_has_written_its_range` in `testing/regressions/test_long_writes.py` is expected to fail.
