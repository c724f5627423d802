# SIGTERM during a remount loses the stores to mappings

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** `catena remount` was waiting for a slow call when a program stored to a mapping, and the mount got SIGTERM. The mount exited with 0.
The store was lost, although an orderly stop saves stores, and no later sync reported it.

**Found by.** Tests of the operator's commands, on a lab.

**Cause.** At the signal, the supervisor gave the remount up and ended the successor. The old process then finished its handover, and exited without reading the order to stop.

**Fix.** Once the handover has been ordered, a stop waits until some process serves again (`is_handing_over` in `mount/src/supervisor/mod.rs`). If the successor fails, that is the old program.
An upgrade in place keeps the old supervisor, so a mount has this fix once it has been started again.

**Cost.** The unmount waits for the handover, which a stuck call can prolong by 40 s, and an outage for longer. A second signal still ends the mount at once.

**Test.** `test_sigterm_during_a_remount_saves_the_stores` in `testing/regressions/test_unsaved_writes.py`.
