# SIGTERM during a remount loses the stores to mappings

**Status:** open. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** `catena remount` was waiting for a slow call when a program stored to a mapping, and the mount got SIGTERM. The mount exited with 0.
The store was lost, although an orderly stop saves stores, and no later sync reported it.

**Found by.** Tests of the operator's commands, on a lab.

**Cause.** By reading: the serving process returns after `HandOver` without reading `Stop` (`mount/src/serving.rs`), and the supervisor then starts no successor.

**Fix.** None has been built. Finish the takeover and then stop the successor, or call the handover off.

**Test.** `test_sigterm_during_a_remount_saves_the_stores` in `testing/regressions/test_unsaved_writes.py` is expected to fail.
