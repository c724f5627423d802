# Valid calls fail although nothing has failed

**Status:** partly fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** A hidden caller's `pwrite` or `ftruncate` at a remembered size gives `EINTR`, and its `RWF_NOAPPEND` gives `EOPNOTSUPP`. After any failed write, `ftruncate` fails on that descriptor. A rename in a sticky
directory gives `ESTALE` if the files are replaced twice during the call.

**Found by.** The outside check of the promises; the previous release's documents already admitted it.

**Cause.** FUSE hides what the caller meant, and the mount prefers an error that changes nothing to a guess.

**Fix.** There are no hidden callers now, and the mount [knows the kernel's size](../settled-sizes.md). `write`, `pwrite`, `sendfile`, `splice` and `ftruncate` are not refused, whatever other hosts do to the file's size.
`ftruncate` also works after a quota has refused a write. After other failed writes the file's contents are in doubt, and the error stays.

**What is left to the kernel.** `fuse_write_flags` (`fs/fuse/file.c:1180` in Linux 7.3.11) omits `RWF_APPEND`, and `fuse_do_truncate` sends what `ftruncate` sends. So a call exactly at a remembered size that is out of date
gives `EINTR` once if its arguments cannot be found: an io_uring entry that has been reused, an `io_submit` that has returned, or `IORING_OP_FTRUNCATE`.
Accepting those [put bytes in the wrong place](hidden-append-landed-in-the-wrong-place.md), and `fuse_dev_do_write` rejects the error numbers that would restart the call unseen.
The `ESTALE` remains because the kernel repeats a call only once (`retry_estale`).

**Still open.** Other refusals are the mount's own. A 32-bit `ftruncate` could be decoded. `chown(-1, -1)` gives `EPERM` [so that its caller cannot hold up writers](starved-caller-holds-up-a-growing-file.md).
A truncate gives `ETXTBSY` if two hosts have stores, `F_SETLEASE` gives `EAGAIN` while the mount has the file open, and a `read` into a mapping can give `EINTR`.
Stores that must be merged are dropped once the mount's copies of pages are used up, and a log that is appended to in bursts reaches `EFBIG`.
Each refusal should become a wait.

**Test.** `test_anyone_may_make_a_chown_that_changes_nothing` in `testing/regressions/test_held_up_hosts.py` is expected to fail.
`test_no_write_gives_eintr_because_another_host_resizes_the_file` in `testing/regressions/test_remembered_size.py`. `test_a_write_at_a_size_that_was_raised_without_the_lock_succeeds` there is expected to fail too.
`a_rings_write_that_may_be_an_append_is_refused_rather_than_lose_anything` in `crates/catena/tests/mount/stale_size.rs` checks that such a refusal loses nothing. The `ESTALE` has no test, because it needs two renames inside one call.
