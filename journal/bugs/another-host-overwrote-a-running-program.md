# Another host's `cp` changed a running program

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** One host ran a program, and another copied a new build over it. The running job went on with the new build's code. On one host, `cp` gives `ETXTBSY`.

**Found by.** An independent review with real programs.

**Cause.** Each kernel counts only its own executions and writers.

**Fix.** [Meta knows a file's executors](../running-programs.md), and refuses both conflicts with `ETXTBSY`.

**Test.** `testing/regressions/test_running_programs.py`.
