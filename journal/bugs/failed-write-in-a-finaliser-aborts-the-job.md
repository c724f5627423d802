# Python: a write that fails in a finaliser aborts the exit, which loses other files' writes

**Status:** fixed. **Kind:** lost data. **Area:** the Python package.

**How it showed.** A job left a compressed file to the exit. The codec's last write was refused at a quota, and the job died of `SIGABRT`. Its log, in a volume that had room, lost its unsynced lines.
With no fault, the same happens to a compressed file that outlives its `with catena.Client()`.

**Found by.** An independent test that compared refused saves through the package with those on a mount.

**Cause.** `count_gap` in `python/src/writing.rs` asks PyO3 for the error's value. The first such call in a process makes PyO3 assert that the interpreter is initialised, which it no longer is during an exit. The panic aborts the process before the package has saved its writes.
A job that has had a failed write earlier is spared.

**Fix.** The package raises the error and fetches it again before it looks into it (`instantiated` in `python/src/call.rs`), which needs no such assertion. A failed `rename` had the same fault.

**Test.** `test_an_exit_saves_the_log_whatever_becomes_of_an_unclosed_archive` in `testing/regressions/test_failed_finalisers.py`, and the test after it.
