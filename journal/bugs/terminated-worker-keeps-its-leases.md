# A worker with a native handler for SIGTERM keeps its leases

**Status:** open. **Kind:** broken promise. **Area:** the Python package.

**How it showed.** A worker wrote a log and read a shard. It got SIGTERM, and its native handler called `_exit`, as those of PyTorch's persistent workers do at the end of every job. Another host's write to the shard waited 10 s.

**Found by.** An outside test of the Python package.

**Cause.** By reading: before it runs such a handler, the package gives up only the files that it has written (`hand_all_files_back` in `python/src/process.rs`).

**Fix.** None has been built. Give back every lease there.

**Test.** `test_a_worker_with_a_native_handler_for_sigterm_returns_its_leases` in `testing/regressions/test_ended_jobs.py` is expected to fail.
