# Python: an exit amid writing threads can leave a false report of dropped writes

**Status:** open. **Kind:** broken promise. **Area:** other.

**How it showed.** Several threads each wrote a file while their process called `os._exit`. After 14 of 45 such exits, another host's `fsync` of one of the files gave `EIO`. SIGTERM can do the same. In the runs that counted them, no write that had returned was lost.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** Not traced. Probably a write that has passed `check_running` reaches its file after `Client::shutdown` has flushed it, so the session ends while meta expects unsynced writes.

**Fix.** None yet. The shutdown could wait for the writes in progress.

**Test.** `test_an_exit_amid_writing_threads_leaves_no_report_of_dropped_writes` in `testing/regressions/test_python_environments.py` is expected to fail in some runs.
