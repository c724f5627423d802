# Calls that the kernel splits tear chunks and interleave appends

**Status:** open. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** With the request size of kernels before Linux 6.13, 20 appends of 3 MiB were stored in 49 pieces, and half of the reads of one
chunk mixed two writes. On later kernels the same happens to calls of over 16 MiB.

**Cause.** The kernel splits a long call into requests, and the mount serves each alone. It only logs a warning about a small request size.

**Fix.** Not yet attempted. Keep the file's lease until a call's last request, where the caller can be inspected. Otherwise refuse to mount with short
requests, unless the operator accepts them.

**Test.** `test_an_append_of_20_mib_is_stored_in_one_piece`, `test_a_mount_with_short_requests_keeps_appends_whole_or_refuses_to_start` and
`test_a_mount_with_short_requests_writes_a_chunk_whole_or_refuses_to_start` in `testing/regressions/test_write_guarantees.py`.
