# `lseek` to the end could give the inflated size

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** It has not shown. A host would have to inflate a size in the microseconds before it sends the answer to an `lseek`.

**Found by.** Reading the code.

**Cause.** An inflation waits until the caller of the last `lseek` has left that call. The request counted as answered before the answer had been sent, so the thread, which slept in its wait, seemed to have returned.

**Fix.** No inflation begins until that answer has left.

**Test.** `an_lseek_never_reads_an_inflated_size` in `crates/mount/src/kernel/sizes.rs`.
