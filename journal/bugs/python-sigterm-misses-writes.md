# Python: SIGTERM could still lose writes that had returned

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** In both cases the process ended without a message.

- A program installed a handler for SIGTERM, and later put back the one that Python said it had replaced. SIGTERM then killed it outright.
- A `Client` that connected while the others were being closed took writes, which nothing saved.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Python does not know of the package's handler, so it reports and restores the default. The clients to close were listed once, when the signal came.

**Fix.** Each write installs the handler again if it finds the default. A client that connects once the process is ending closes itself, and its call does not return.
A program that restores the default and is terminated before its next write still counts as killed, as it has asked to be.

**Cost.** One `sigaction` call for each write.

**Test.** `test_a_client_that_connects_while_sigterm_is_handled_loses_no_write`, and a case of `test_a_process_that_ends_saves_its_writes_and_hands_back_its_leases`, in `python/tests/test_processes.py`.
