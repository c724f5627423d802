# A killed process's io_uring write landed over its successor's

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A process was killed with io_uring writes in flight. Once it had gone, another host took its lock, wrote and synced. The dead process's bytes then replaced those.

**Found by.** Tests of asynchronous writes beside kills, on a lab.

**Cause.** An exit does not wait for a ring's requests, and the mount answered its `FLUSH`, and dropped its locks, while it was still serving them.

**Fix.** A close waits for its process's writes through that descriptor. An exit or an unlock waits for those to every file (`mount/src/adapter/writes_in_flight.rs`). After SIGKILL they are cancelled once they have taken a second.

**Cost.** Each unlock, and each close of a writable descriptor, looks at the mount's receiving threads in `/proc`. That was not measured.

**Test.** `test_a_killed_processs_ring_write_does_not_land_over_its_successors` in `testing/regressions/test_lost_locks.py`.
