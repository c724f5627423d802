# Python: an exit amid writing threads can leave a false report of dropped writes

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** Several threads each wrote a file while their process called `os._exit`. After 14 of 45 such exits, another host's `fsync` of one of the files gave `EIO`. SIGTERM can do the same. In the runs that counted them, no write that had returned was lost.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** A write that had passed `check_running` reached its file after `Client::shutdown` had flushed it. The write told meta to expect unsynced data, and the session then ended without a commit.

**Fix.** The package counts the writes, appends and truncates in progress, and lets none begin once an exit has. If there are any, the exit saves the writes that have returned, waits for the others, and only then shuts the client down.
It waits at most 5 s, so that a daemon thread that is stuck in a write cannot keep the process alive. A write that is cut off then may be stored in part, and meta may report it as dropped.

**Cost.** Two atomic operations for each write. An exit takes 5 s longer if another thread is stuck in a write.

**Test.** `test_a_write_that_waits_for_its_lease_at_an_exit_leaves_no_report_of_dropped_writes` in `testing/regressions/test_python_exits.py` forces the race.
`test_an_exit_amid_writing_threads_leaves_no_report_of_dropped_writes` in `testing/regressions/test_python_environments.py` is the case that first showed it.
