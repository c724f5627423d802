# SIGTERM loses writes after a program has restored its default

**Status:** fixed. **Kind:** lost data. **Area:** other.

**How it showed.** A job wrote a line, and then installed and removed a handler of its own. A later SIGTERM lost the line in silence.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** Python does not know of the package's handler, and the package takes the signal again only at a write.

**Fix.** The package takes the signal again within each `signal.signal`. Only the moment between the two `sigaction` calls is uncovered.
A first attempt (fdcf6217) was undone, because a job whose handler restores the default and signals itself then ran on. The package's handler now [holds that thread back](package-has-gaps-around-signals-and-transactions.md).

**Cost.** One or two more system calls in `signal.signal`.

**Test.** `test_sigterm_saves_a_write_from_before_its_default_was_restored` in `testing/regressions/test_python_package.py`.
