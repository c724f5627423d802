# Python: one text wrapper's error kept the others from being saved at exit

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A program had a subclass of `io.TextIOWrapper` whose `buffer` or `reconfigure` raised an error, and another text file that it never closed. That file lost its last writes at exit. The error was printed, and the status was 0.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** [The exit handler](python-unclosed-text-file-lost-its-end.md) looks at every wrapper in the process, and stopped at the first error that it did not expect.

**Fix.** It goes on to the next wrapper after any error.

**Test.** The case "finaliser beside wrappers that raise" of `test_a_process_that_ends_saves_its_writes_and_hands_back_its_leases` in `python/tests/test_processes.py`.
