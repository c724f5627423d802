# Calls that the kernel split tore chunks and interleaved appends

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** With the request size of kernels before Linux 6.13, 20 appends of 3 MiB were stored in 49 pieces, and half of the reads of one
chunk mixed two writes. So did a `writev` of 64 KiB in 1,024 segments. On later kernels the same happened to calls of over 16 MiB, and to a `copy_file_range` at an offset inside a chunk.

**Found by.** Already known for long calls. Reviews of the code found the vectors and the copies.

**Cause.** The kernel splits a call into requests, and the mount served each alone. It copied in steps of 4 MiB from the call's offset.

**Fix.** The mount [serves a call from its first request](../split-calls.md), in steps that end where chunks do. `allow-split-calls` is gone.
[A few calls cannot be seen](unseen-calls-are-split.md).

**Test.** `testing/regressions/test_split_calls.py`, and `test_another_host_cannot_cut_an_asynchronous_append_short` in `testing/regressions/test_inspected_callers.py`.
