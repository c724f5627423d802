# A remount is refused while thousands of files are being written

**Status:** open. **Kind:** needless error. **Area:** hangs and stalls.

**How it showed.** Twelve processes appended to 60,000 open logs, on two cores. `catena remount` failed with "cannot make the last writes durable: the cluster did not answer in 3s". The cluster was healthy.

**Found by.** An outside test of the mount on a busy host, in three runs.

**Cause.** By reading: with all calls stopped, the old process gives back the write lease of every file that it has written (`Client::hand_over`). That takes a call to meta for each, and gets 3 s in all (`LAST_FLUSH_TIMEOUT` in `mount/src/serving.rs`).

**Fix.** None has been built. Give back the idle files' leases before calls are stopped.

**Test.** None, because it takes tens of thousands of written files, and depends on the machine's speed.
