# SIGTERM loses writes after a program has restored its default

**Status:** open. **Kind:** lost data. **Area:** other.

**How it showed.** A job wrote a line, and then installed and removed a handler of its own. A later SIGTERM lost the line in silence.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** Python does not know of the package's handler, and the package takes the signal again only at a write.

**Fix.** None yet. Taking it after each `signal.signal` (fdcf6217) was undone: a handler that restores the default and signals itself then returned, and its job ran on.
Saving the files at that call, and leaving the default in place, has not been tried.

**Test.** `test_sigterm_saves_a_write_from_before_its_default_was_restored` in `testing/regressions/test_python_package.py` is expected to fail.
