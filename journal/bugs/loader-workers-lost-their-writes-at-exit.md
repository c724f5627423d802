# A `DataLoader`'s workers lost their writes at a normal exit

**Status:** fixed. **Kind:** lost data. **Area:** other.

**How it showed.** Persistent workers logged their samples with `write` and `flush`. The job ended with status 0, and the logs were empty.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** `multiprocessing` ends such workers with SIGTERM, for which PyTorch installs a native handler that calls `_exit`. The package took the signal only from the default action.

**Fix.** The package also goes ahead of a native handler. It cannot know whether that one ends the process, so it saves the writes without closing the clients, and then calls the handler with the original sender's details.

**Cost.** Such a handler runs later, by the time that the saving takes.

**Test.** `test_a_worker_whose_native_handler_exits_at_sigterm_saves_its_writes`, `test_a_native_handler_that_returns_runs_once_and_the_files_stay_usable`, `test_a_native_handler_that_passes_sigterm_on_still_ends_the_process` in `python/tests/test_signals.py`.
