# A change of manager after a power cut lets meta serve an old copy of etcd

**Status:** open. **Kind:** lost data. **Area:** etcd, meta and backups.

**How it showed.** etcd had lost its last write in a power cut, and both servers that [knew of that write](old-copy-of-etcd-was-served.md) were still down. Meta was waiting for them. The managers restarted, and meta led from the old copy.

**Cause.** Meta waits for the servers that the status lists under its unproven chains. A new manager does not yet count a silent server as down, so for about 4 s `unproven_chain` lists no chain.

**Fix.** None has been tried. `unproven_chain` could count every holder that is not up. The status would still omit a chain whose member has yet to report.

**Test.** `test_meta_keeps_waiting_for_witnesses_when_the_manager_changes` in `testing/regressions/test_old_stores.py` is expected to fail.
