# Valid calls fail although nothing has failed

**Status:** partly fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** A hidden caller's `pwrite` or `ftruncate` at a remembered size gives `EINTR`, and its `RWF_NOAPPEND` gives `EOPNOTSUPP`. After any failed write, `ftruncate` fails on that descriptor. A rename in a sticky
directory gives `ESTALE` if the files are replaced twice during the call.

**Found by.** The outside check of the promises; the previous release's documents already admitted it.

**Cause.** FUSE hides what the caller meant, and the mount prefers an error that changes nothing to a guess.

**Fix.** `ftruncate` now works after a quota has refused a write. After other failed writes the file's contents are in doubt, and the error stays.
A caller that can be inspected is [no longer refused on a busy host](busy-host-refused-valid-writes.md), and its asynchronous `RWF_NOAPPEND` write no longer gives `EOPNOTSUPP`.

The hidden caller's errors cannot be fixed in the mount. In `fs/fuse/file.c`, `fuse_write_flags` passes on only the descriptor's flags and the call's request for a
sync. So `pwrite` at the remembered size and `RWF_APPEND` give identical requests, and so do `RWF_NOAPPEND` and `O_APPEND`. A minimal FUSE server on Linux 7.3 received the same bytes for both calls of each pair. `fuse_do_truncate`, after a failed
asynchronous write, likewise sends the size and the handle, as `ftruncate` does. Accepting both calls of a pair
[put bytes in the wrong place](hidden-append-landed-in-the-wrong-place.md). Nor can the mount have the kernel repeat the call unseen: `fuse_dev_do_write` rejects
the error numbers that restart a system call. The `ESTALE` remains because the kernel repeats a call only once (`retry_estale`).

A hidden `RWF_NOAPPEND` write at an offset that was never a remembered size could be let through. It is refused on purpose [until it is repeated](ring-repeats-a-refused-write.md): the only evidence would be the mount's record of the kernel's sizes, and
[an error in that record](../ambiguous-writes.md) would then make an ordinary append overwrite data, where now it fails.

A host that [follows a file's size](../followed-sizes.md) has a current remembered size, so its hidden callers' appends and writes at the end succeed. An old size is forgotten if the mount
[raises it under the kernel's inode lock](../followed-sizes.md#raising-under-the-inode-lock). That needs root, and a moment in which this host is not writing the file. Otherwise each end of another host's write
stays a remembered size, and a hidden or asynchronous write that starts there is refused once.

A hidden caller's `read` that stalls for over 5 s can also give `EINTR`, if as many pages as it fills are written back unchanged meanwhile, from any mapping on the host.
The mount cannot tell it from [a read into those pages](read-into-a-mapping-loses-the-bytes.md), whose bytes would be lost.
`test_a_hidden_callers_short_stalled_read_outlasts_an_msync_of_another_file` in `testing/regressions/test_mapped_stores.py` is expected to fail.

A hidden caller's write that lies past the end, because another host has truncated the file, can be refused once too. The previous release accepted it, and so [misplaced appends](hidden-append-landed-in-the-wrong-place.md).
Its request equals that of an `RWF_APPEND` write, which belongs at the new end. Telling the kernel the new size would not help a write that has begun, and a busy log always has one.
Answering with a count of 0 would make C's `stdio` try again, but Go and Rust take that for an error, and a program that ignores the count would lose its bytes.
`stdio` does not repeat the call after `EINTR`, so give `O_APPEND` (`>>`) to a log that another host empties, as logrotate's `copytruncate` does.
`test_a_hidden_caller_can_go_on_writing_a_log_that_another_host_has_emptied` in `testing/regressions/test_stale_kernel_state.py` is expected to fail.

**Test.** `test_hosts_that_follow_a_file_can_write_its_slices_in_any_order`, `test_a_hidden_callers_valid_call_succeeds` and
`test_a_file_can_be_shortened_after_a_write_was_refused` in `testing/regressions/test_stale_kernel_state.py`. The `ESTALE` has no test here, because
it needs two renames inside one call.
