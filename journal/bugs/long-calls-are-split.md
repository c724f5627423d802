# Calls that the kernel splits tear chunks and interleave appends

**Status:** partly fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** With the request size of kernels before Linux 6.13, 20 appends of 3 MiB were stored in 49 pieces, and half of the reads of one
chunk mixed two writes. On later kernels the same happens to calls of over 16 MiB.

**Found by.** Already known: the previous release's documents admitted it.

**Cause.** The kernel splits a long call into requests, and the mount serves each alone. It only logged a warning about a small request size.

**Fix.** A mount refuses to start if its kernel would split calls of up to 16 MiB, unless the operator sets `allow-split-calls`.

For an append, the mount also reads the call's length from its caller. If the caller is hidden, it takes a full `O_APPEND` request to have a next part. The host then owns the file from the first part to
the last, and a recall waits for that for up to 5 s. Still open, for calls of over 16 MiB and for shorter ones on a mount with that setting:

- Asynchronous appends [that cannot be found](../../docs/semantics.md#ambiguous-writes-and-truncates), and any that keep another host waiting for 5 s. A request does not say whether more of its call follow, so also: a hidden caller's append that uses
  `RWF_APPEND` or pauses for a second, and a vector with so many segments that its first request is short, unless a visible caller uses `O_APPEND`.
- Long appends through a descriptor whose earlier one was cut short by a bad address, or had its mount's process replaced. The mount miscounts their parts until a recall
  has waited 5 s for a part that does not come, or the file is opened again.
- Long appends beside another append of the same host, through [an alias](growth-missed-the-aliases.md). The kernel's inode lock keeps apart only the calls through one FUSE node.
- Reads and overwrites, where a split falls inside a chunk. Ownership would serve there too, but the hosts that write slices of one checkpoint would
  then take turns, and each long read would stop the writers.

**Cost.** Hosts with a kernel before Linux 6.13 need the setting before they next mount. A long append to a shared file recalls the other hosts' leases.
If its caller is killed between two parts while another process keeps the descriptor open, the next recall waits the full 5 s.
After a hidden caller's append that exactly fills its requests, other hosts wait for up to a second.

**Test.** `test_an_append_of_20_mib_is_stored_in_one_piece`, `test_a_long_append_that_outlasts_a_recall_does_not_split_the_later_ones`,
`test_a_mount_with_short_requests_keeps_appends_whole_or_refuses_to_start` and
`test_a_mount_with_short_requests_writes_a_chunk_whole_or_refuses_to_start` in `testing/regressions/test_write_guarantees.py`.
So are `test_a_hidden_callers_append_of_20_mib_is_stored_in_one_piece` and the two tests after it. `test_an_overwrite_of_20_mib_changes_each_chunk_at_once` shows what is open,
and so does `test_appends_of_20_mib_through_two_nodes_are_each_stored_in_one_piece` in `testing/regressions/test_aliases.py`. Both are expected to fail.
