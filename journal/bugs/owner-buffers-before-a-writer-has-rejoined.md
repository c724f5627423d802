# Just after a failover, an owner buffers writes although another host has the file open for writing

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** Two hosts had a file open for writing, so each write should have been durable when it returned. Meta was restarted, and one host wrote before the other had rejoined.
It then died, and its write was gone.

**Found by.** A simulation of clients and meta, and then a test on a lab.

**Cause.** A new leader learns who has a file open only as each host rejoins, and lets an owner buffer until then.

**Fix.** Until every host has rejoined or lost its lease, meta assumes that a file which is older than its term has another writer. Writes and appends to it are then durable when they return.

**Cost.** Those writes are as slow as synchronous ones for a moment after each failover, or for 10 s if a host has died too. That was not measured.

**Test.** `test_a_write_beside_another_writer_is_durable_just_after_a_failover` in `testing/regressions/test_held_up_hosts.py`.
