# A worker with a native handler for SIGTERM keeps its leases

**Status:** fixed. **Kind:** broken promise. **Area:** the Python package.

**How it showed.** A worker wrote a log and read a shard. It got SIGTERM, and its native handler called `_exit`, as those of PyTorch's persistent workers do at the end of every job. Another host's write to the shard waited 10 s.

**Found by.** An outside test of the Python package.

**Cause.** Before it runs such a handler, the package gives up only the files that it has written (`hand_all_files_back` in `python/src/process.rs`).

**Fix.** It gives back its read leases there too (`give_read_leases_back` in `client/src/lease.rs`).

**Cost.** One call to meta for each volume, which the handler awaits for 2 s at most. A program whose handler returns starts with an empty cache.

**Test.** `test_a_worker_with_a_native_handler_for_sigterm_returns_its_leases` in `testing/regressions/test_ended_jobs.py`.
