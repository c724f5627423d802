# A write-back at the largest offset overflowed

**Status:** fixed. **Kind:** hang or crash. **Area:** other.

**How it showed.** The `fuse` target of `make fuzz` panicked after 52,923 inputs, on an addition that overflowed.

**Found by.** The fuzzer's `fuse` target.

**Cause.** The mount worked out the offsets of a write-back's pages before the client had checked its range. The request's offset was nearly 2^64. No kernel sends one of 2^63 or more.

**Fix.** The mount refuses any write at such an offset with `EFBIG`, before it does anything else.

**Test.** `testing/fuzz/failed/fuse/write-back-at-the-largest-offset`, which `scripts/fuzz --replay` runs.
