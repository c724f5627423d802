# Closing an unpickled client broke the process's fsspec files

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** A task closed the `Client` that it had been sent. The files that its process had open through fsspec then gave `ENOTCONN`.

**Found by.** An independent test of the Python package.

**Cause.** Unpickling gave the client that all file systems with those settings share.

**Fix.** Unpickled clients share one of their own.

**Cost.** A process that uses both has two connections.

**Test.** `test_file_systems_clients_and_readers_can_be_pickled` in `python/tests/test_fsspec.py`.
