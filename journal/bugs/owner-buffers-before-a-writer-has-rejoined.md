# Just after a failover, an owner buffers writes although another host has the file open for writing

**Status:** open. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** Two hosts had a file open for writing, so each write should have been durable when it returned. Meta was restarted, and one host wrote before the other had rejoined.
It then died, and its write was gone.

**Found by.** A simulation of clients and meta, and then a test on a lab.

**Cause.** A new leader learns who has a file open only as each host rejoins, and lets an owner buffer until then.

**Fix.** None has been built. The owner of a file that is older than the leader's term should write through until every host has rejoined or lost its lease.

**Test.** `test_a_write_beside_another_writer_is_durable_just_after_a_failover` in `testing/regressions/test_held_up_hosts.py` is expected to fail, though not in every run.
