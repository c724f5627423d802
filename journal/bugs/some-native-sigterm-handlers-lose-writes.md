# Python: some native handlers of SIGTERM run before the writes are saved

**Status:** partly fixed. **Kind:** lost data. **Area:** other.

**How it showed.** A job called `faulthandler.register(signal.SIGTERM, chain=True)`, wrote a file and got SIGTERM. The file was empty, and the package printed no warning. The same happened when a native handler that calls `_exit` had replaced an earlier native handler. Release 0.2.0 has the same fault.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** In `python/src/sigterm.rs`, `is_pythons` takes the first handler that it finds in the interpreter's library for the one that runs Python code. That of `faulthandler` is in the same library. And `claim` intercepts only the first native handler that it has seen.

**Fix.** A handler of the interpreter is left alone only if the program has installed one in Python, or if it can only pass the signal on to the package's own. Each native handler gets a stand-in of its own, which passes the signal straight on when a later handler calls it, so chained handlers make no loop.

**What is open.** It is no limit of the kernel, since a local file keeps the bytes that were flushed. But `do_sigaction` (`kernel/signal.c`) replaces an action and tells nobody, so the package does not notice an action that native code sets after the last write, or a ninth native handler. And the program's other calls go on while the writes are saved for a native handler.

**What failed.** Linux does not tell a process when a signal's action changes, so we made the package's thread look every 20 ms. With the default restored after a write, it saved the write in 20 of 20 runs if SIGTERM came 100 ms later, and in none of 20 if it came at once.
It also overwrote the program's own choice, because `sigaction` cannot compare and swap. A loop that switched between the default and `SIG_IGN` found `SIG_IGN` replaced 305 times in 19 million, although the package put back any action that it had displaced by mistake. An ignored SIGTERM would then be fatal, so we undid the change.
A full fix would have to make each write durable before it returns, which `Client.open(sync=True)` does, or keep unsynced writes in another process. On a healthy cluster the writes at risk are those of about the last 5 s, after which the client syncs by itself.

Deleting the handler, and making `flush` durable, would make the package behave like a local file. We kept the handler, because schedulers send SIGTERM daily and far more writes would be lost without it.

**Cost.** None.

**Test.** `test_writes_are_saved_before_any_native_handler_of_sigterm` in `testing/regressions/test_python_environments.py`.
`test_a_flushed_write_survives_once_native_code_has_restored_the_default`, there too, is expected to fail without `sync=True`.
