# A remount during a failing long write erased other hosts' synced bytes

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** An `io_submit` of 32 MiB was in flight when `catena remount` began, and one of its parts failed for the quota. In four tries of four, the file lost the bytes that another host had synced.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The mount [refuses the truncate](failed-long-write-erased-the-file.md) that the kernel sends after such a failure, but kept the failure only in memory.
A remount lets the calls in flight finish and holds up new ones, so the old process saw the failure and the new one got the truncate. A crash between the two did the same.

**Fix.** A failed write is saved in the recovery table before its error is sent, as a record of a new kind. The file's next `ftruncate` removes it.

**Cost.** One record for each file that has had a failed write. A new process does not know whether that write was long, so a hidden caller's next `ftruncate` of such a file gives `EINTR` once.
The previous release neither writes nor reads the record.

**Test.** `test_a_long_append_that_fails_during_a_remount_erases_no_other_hosts_bytes` in `testing/regressions/test_restarts_of_mounts.py`.
