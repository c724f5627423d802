# A split read can end early when the mount's process is replaced

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** Two hosts kept overwriting a file, and one of them read 21 MiB at a time, in requests of 1 MiB. Six upgrades of its mount made three reads return a short count
in the middle of the file. Three crashes did so to two. The bytes were right, but a program that takes a short count for the end of the file misses the rest.

It takes a read of over 16 MiB, or over 256 pages before Linux 6.13, and a write to the very chunk that is being read.

**Found by.** An independent attempt to break the mount's rules.

**Cause.** The mount [keeps the rest of a chunk](../split-calls.md) for a read's next request, and those bytes are lost with its process. If the chunk has changed since, the successor failed
the request rather than mix two versions. The kernel then returned the count of the earlier requests, and no error.

**Fix.** The successor reads the whole chunk again, and writes its start into the buffer of the caller, which is still waiting. It does so only for a call that its predecessor had recorded.
Putting the kept bytes in memory that outlives the process would have cost a copy in every split read.

**Test.** `test_a_split_read_is_not_cut_short_by_a_takeover` in `testing/regressions/test_split_calls.py`.
