# Nobody leads if every candidate is 0.6 s from etcd

**Status:** open. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** The only meta server's round trip to etcd rose to 0.64 s. Every change waited for as long as that lasted.

**Found by.** Reading the cost of [an earlier fix](slow-link-to-etcd-left-no-leader.md), and then a test on a lab.

**Cause.** Only a renewal that is answered within 0.6 s counts, so that a nearer standby can take over.

**Fix.** None has been built. If no standby takes over, let a leader announce a longer term, at the price of a slower failover.

**Test.** `test_calls_go_on_although_every_meta_server_is_far_from_etcd` in `testing/regressions/test_unrelated_waits.py` is expected to fail.
