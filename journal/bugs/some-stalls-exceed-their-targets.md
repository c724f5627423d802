# Some stalls exceeded their targets, and one `EIO` is unexplained

**Status:** open. **Kind:** broken promise. **Area:** other.

**How it showed.** Long experiments measured 3.1 to 3.3 s for a dead machine, where the target is 3 s; 1.25 to 2.7 s for an upgrade of a mount, where
it is 1 s; and 13 to 24 s for an append on saturated links, where it is 10 s. One test that kills the meta leader gave `EIO` once, on a machine that
was short of processor time. [Limits](../../docs/limits.md#stalls-that-exceed-their-targets) links to each measurement.

**Cause.**

- **The append** gets one connection's share of each link, beside 32 connections for each host that writes a checkpoint. The servers' [limit on large writes](../appends-on-full-links.md#the-link-itself) cannot hold back
  what a host has already sent. One host on a network of 160 Mbit/s delays a 400 kB append by up to 7 s, and on one of 48 Mbit/s by over 10 s.
- **The upgrade's** 1.25 s was a page fault that waited behind another file's write-backs, whose cause [has been fixed](msync-blocks-other-files.md). With 16,000 changed pages, an upgrade now delayed another file's faults by 0.1 s,
  and by 0.6 s on drives of 20 MiB/s (one run each). The original trial has not been repeated, and the misses on a busy machine and with a million cached files have not been traced.
  On a busy machine, hosts with mapped files have since stopped their calls for 1.1 to 1.4 s. The last drop of their pages is the suspect.
- **The dead machine's** eviction takes 2.1 to 2.3 s. A read at the end of a shared log then waits for the appends that have queued meanwhile, which took the rest on those slow machines.
- **The `EIO`** [was never explained](../eio-under-starvation.md), because that run kept no log.

**Fix.** None has been built. An append needs priority in the network, or hosts that send fewer chunks at once when links are saturated. The dead machine needs a shorter lease, which would evict starved servers sooner.

**Test.** `test_an_append_is_durable_within_ten_seconds_while_a_checkpoint_saturates_the_network` in `testing/regressions/test_stall_targets.py` is expected to fail. The other misses are
tenths of a second, which only an idle machine can tell from noise. The scripts in `testing/measure` measure them.
