# A job ran on after SIGTERM, and published half a file

**Status:** fixed. **Kind:** lost data. **Area:** other.

**How it showed.** A pipeline's last process saved its input in a transaction. When the whole pipeline got SIGTERM, that process saw the end of its input, and committed half a file over the good one, in 32 of 60 jobs.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** The package's handler only woke a thread to save the writes. Meanwhile the program went on, and only its writes were refused.

**Fix.** From the signal's arrival no call of the package begins or returns, and no exit can overtake the signal (`python/src/sigterm.rs`). A thread also takes the interpreter's lock, which stops the program's other work within a few milliseconds.
The handler cannot simply block: its thread may hold a lock of the allocator that the saving needs.

**Test.** `test_no_call_takes_effect_while_sigterm_waits_for_writes_to_be_saved` in `python/tests/test_signals.py`.
