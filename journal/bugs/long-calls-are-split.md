# Calls that the kernel splits tear chunks and interleave appends

**Status:** partly fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** With the request size of kernels before Linux 6.13, 20 appends of 3 MiB were stored in 49 pieces, and half of the reads of one
chunk mixed two writes. On later kernels the same happens to calls of over 16 MiB.

**Cause.** The kernel splits a long call into requests, and the mount serves each alone. It only logged a warning about a small request size.

**Fix.** A mount refuses to start if its kernel would split calls of up to 16 MiB, unless the operator sets `allow-split-calls`. Still open: calls of
over 16 MiB, and shorter ones on a mount with that setting. A request does not say whether more of its call follow. Keeping the lease until the last
one, where the caller can be inspected, has not been tried.

**Cost.** Hosts with a kernel before Linux 6.13 need the setting before they next mount.

**Test.** `test_an_append_of_20_mib_is_stored_in_one_piece`, `test_a_mount_with_short_requests_keeps_appends_whole_or_refuses_to_start` and
`test_a_mount_with_short_requests_writes_a_chunk_whole_or_refuses_to_start` in `testing/regressions/test_write_guarantees.py`.
