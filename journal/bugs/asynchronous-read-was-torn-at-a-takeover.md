# An asynchronous read mixed two versions of a chunk at a remount or a crash

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** With requests of 1 MiB, an `io_submit` of 4 MiB beside another host's `pwrite` returned its full count and two versions, by the second remount.

**Found by.** A test of split reads beside remounts, on a lab.

**Cause.** Some parts had been answered when the others were suspended, or when the process died. The successor read those afresh. It also served inherited parts before it knew of them all.

**Fix.** A handover suspends all parts of a read or none, and waits for a read that has begun to be answered. A successor queues all inherited parts before it serves any.
Before a part is answered, the recovery table gets a hash of the bytes of each part of its chunk. After a crash, a read whose bytes have changed gives `EIO`, and any other is served again.

**Cost.** An asynchronous read that has several parts in one chunk hashes its bytes once.

**Test.** `test_an_asynchronous_split_read_has_one_version_across_a_takeover` in `testing/regressions/test_split_reads.py`.
