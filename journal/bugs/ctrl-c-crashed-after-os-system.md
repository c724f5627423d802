# Ctrl-C crashed a process in which another thread had called `os.system`

**Status:** fixed. **Kind:** hang or crash. **Area:** other.

**How it showed.** The job got SIGSEGV in place of `KeyboardInterrupt`, and lost its unsynced writes.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** `system(3)` saved the handler that the package installs for the length of a call, and put it back for good. The next call took that handler for Python's, so it called itself without end.

**Fix.** A call that finds the package's own handler keeps the address that it has for Python's, and restores that.

**Test.** `test_ctrl_c_works_after_another_thread_has_put_back_the_packages_handler` in `python/tests/test_signals.py`.
