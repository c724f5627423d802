# An abrupt exit gave up its writes on a healthy cluster

**Status:** fixed. **Kind:** lost data. **Area:** other.

**How it showed.** A `multiprocessing` worker left 500 small files open. It printed the warning, and 171 of them were empty.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** `os._exit` and SIGTERM allowed 2 s in all, which is less than one failover, and the files were committed one at a time.

**Fix.** Files are committed in parallel. The exit gives up only when nothing has been saved for 10 s.

**Cost.** In an outage such an exit takes 10 to 20 s, and not 2 s.

**Test.** `test_an_abrupt_exit_saves_many_files_although_meta_stalls_for_as_long_as_a_failover` in `python/tests/test_signals.py`.
