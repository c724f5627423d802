# Python: some native handlers of SIGTERM run before the writes are saved

**Status:** partly fixed. **Kind:** lost data. **Area:** other.

**How it showed.** A job called `faulthandler.register(signal.SIGTERM, chain=True)`, wrote a file and got SIGTERM. The file was empty, and the package printed no warning. The same happened when a native handler that calls `_exit` had replaced an earlier native handler. Release 0.2.0 has the same fault.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** In `python/src/sigterm.rs`, `is_pythons` takes the first handler that it finds in the interpreter's library for the one that runs Python code. That of `faulthandler` is in the same library. And `claim` intercepts only the first native handler that it has seen.

**Fix.** A handler of the interpreter is left alone only if the program has installed one in Python, or if it can only pass the signal on to the package's own. Each native handler gets a stand-in of its own, which passes the signal straight on when a later handler calls it, so chained handlers make no loop.
What remains: the package does not notice an action that native code sets after the last write, or a ninth native handler. And the program's other calls go on while the writes are saved for a native handler.

**Cost.** None.

**Test.** `test_writes_are_saved_before_any_native_handler_of_sigterm` in `testing/regressions/test_python_environments.py`.
`test_writes_are_saved_once_native_code_has_restored_the_default`, there too, is expected to fail.
