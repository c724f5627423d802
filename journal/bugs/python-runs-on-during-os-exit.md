# Python: a program ran on during `os._exit`, and could hang there

**Status:** fixed. **Kind:** hang. **Area:** other.

**How it showed.** A signal arrived while `os._exit` waited for meta to commit a log. The signal's handler wrote to that log, and the process never ended.
During the same wait, another thread could make a directory through the package, although the manual says that no call begins then. Release 0.2.0 has both faults.

**Found by.** Reading the code for [another bug](python-exit-leaves-a-false-report-of-loss.md), and then a test on a lab.

**Cause.** The package's wrapper went back to Python between closing the clients and calling the real `os._exit`, so pending handlers ran. A call that failed during an exit was halted for good, even on the thread that had to end the process. A call that succeeded was not halted at all.

**Fix.** The native library calls the real `os._exit` itself. Once an exit has begun, every other thread halts at the start and at the end of each call of the package, and the exiting thread never does.

**Cost.** None.

**Test.** `test_os_exit_ends_although_a_signal_handler_writes` and `test_no_call_begins_after_os_exit` in `testing/regressions/test_python_exits.py`.
