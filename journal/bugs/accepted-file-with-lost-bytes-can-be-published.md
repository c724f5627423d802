# After `catena accept`, a file whose lost bytes give `EIO` can be published

**Status:** open. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** A chain lost the writes of an open file, and the operator ran `catena accept --all`. The writer's `close` and `rename` then succeeded, although reads of the lost bytes gave `EIO`. It has been seen in one run.

**Found by.** An independent test of [the fix for syncs in doubt](sync-succeeds-on-a-file-in-doubt.md), on a lab.

**Cause.** Not traced. A sync asks only about open doubts, and `accept` ends them.

**Fix.** None has been built. `accept` could record dropped writes for each accepted file that is being written.

**Test.** None yet, because it has not been repeated.
