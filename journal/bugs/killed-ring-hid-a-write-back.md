# Over io_uring, a repeated `fsync` could confirm stores that a crash had lost

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** Large appends failed with `EINTR` and `EAGAIN` as their mount was killed. A mapping's write-back can fail in the same way, and programs repeat an `fsync` that gives `EINTR`.
That loss was not reproduced, and no release had it.

**Found by.** Chaos, and then reading the kernel's source.

**Cause.** A kill can cut short the kernel's copy of a request. The request then ends with the copy's error, and the successor finds no trace of it.

**Fix.** After a crash [over io_uring](../io-uring.md#why-it-is-off), every file that has pages and is open for writing reports dropped writes.

**Test.** In commit `3c45cc8b`, with the fix. [FUSE over io_uring](../io-uring.md) was left out, so no release had this bug.
