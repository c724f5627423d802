# Some stalls exceeded their targets, and one `EIO` is unexplained

**Status:** partly fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** Long experiments measured 3.1 to 3.3 s for a dead machine, where the target is 3 s; 1.25 to 2.7 s for an upgrade of a mount, where
it is 1 s; and 13 to 24 s for an append on saturated links, where it is 10 s. One test that kills the meta leader gave `EIO` once, on a machine that
was short of processor time. [Limits](../../docs/limits.md#stalls-that-exceed-their-targets) links to each measurement.

**Found by.** Already known: the previous release's documents admitted it.

**Cause and fix.**

- **The dead machine's** eviction takes 2.1 to 2.3 s, and calls on a contended file then wait for each other. Most of that wait was [a read that kept starting again](read-starves-beside-mapped-stores.md), which is fixed.
- **The upgrade** waited [behind another file's write-backs](msync-blocks-other-files.md), and for [the last drop of mapped pages](last-drop-stalls-an-upgrade.md). Both are fixed.
- **The append** got one connection's share of each link, beside 32 connections for each host that wrote a checkpoint. A host [now sends fewer](checkpoint-crowds-out-appends.md) over a slow network.

**Still open.**

- On a network of 48 Mbit/s that all nodes share, one of 27 appends still took over 10 s (10.7 s). It crosses that network four times, and the manager's trials of the links, which look faulty when they are
  this slow, add 32 connections for about half of the time. The limit also cannot help where hundreds of hosts each send one chunk, and the experiment with 400 hosts has not been repeated.
  An append needs priority in the network.
- **Chaos has not passed for 20 minutes with its limits on stalls.** On eight cores of a busy virtual machine, four of six rounds of two minutes passed, and the other two broke only those limits:
  - Upgrades stalled calls for 1.03 and 1.58 s. A handover stops calls for 0.2 to 0.6 s there, and the successor needs 0.1 s more. The hosts that map a contended file then take their turns again. With the files that have no pages
    left out of the drop, six of ten series of upgrades still had a call of 1.0 to 1.5 s. In that run a read took 1.4 s with no fault.
  - A server died 3.1 s after another's link had become slow, and an append took 7.9 s, where the limit is 6 s. That run's logs were not kept. In a repeat that took 6.1 s, the link was taken out after 3.4 s,
    the dead server was evicted after 4.9 s, and the calls that had queued needed the rest.
    The first run's seed (804955) gave 6.3 s when it was run again. Before these fixes, the same pair of faults took up to 8.1 s.
- **[The outside check](../../testing/promises.md#the-outside-check) broke the limits in 14 faults**, at a load of 330 to 715 on 32 cores. In the faults whose logs we read, dead servers were evicted and leaders replaced in under 3 s.
  Every slow call was on a file that several hosts were using:
  - One `sendfile` of 2 MB took 11 s. The kernel sends it as 33 writes, and each [waits for the drives](../followed-sizes.md) if it extends a file that another host has open. Such a write then took 0.35 s. With no fault and less load, the call took 0.04 s alone and 0.7 s beside a reader.
  - A `splice` or a copy out of a mapping took up to 9.7 s, and one took 60 s, which began during a storm of faults. Other hosts' writes went on meanwhile, and each of those drops the pages that the call still needs.
  - A single read or write took up to 4.7 s, or 1.7 s in an upgrade, on the two files that several hosts map and several write. Their turns are not given in order: in a test with no fault, up to 44 changes by three other hosts overtook one `pwrite`.
- The last long runs shared their machine with other tests, at a load of 200 to 480, and none lasted 20 minutes. None gave a wrong answer.
  - Each of four rounds of chaos had one to three stalls over its limits, of 3.3 to 6.1 s.
  - Two runs of the races ended, after 78 s and 13 minutes, when `catena remount` [gave up after its 40 s](host-that-keeps-failing-holds-up-calls.md). Meta had failed over again and again meanwhile, and the old process went on serving.
  - A third ended when no node could reach another for 35 s. We infer that the harness's relay got no core.
- While meta is still of the previous release, `chmod`, `chown` and `utimes` on a mapped file that other hosts append to [can stall it for 1 to 7 s](slow-stat-or-chmod-zeroed-a-later-write.md).
- A failover leaves under a second of the 3 s for calls that have queued, and machines that are short of processor time can need more. A shorter lease would evict starved servers sooner.
- The upgrade that took 1.5 s with a million files in the kernel's cache has not been traced.
- The `EIO` [was never explained](../eio-under-starvation.md), because that run kept no log.

In the latest outside check, on an overloaded machine, other hosts' writes overtook one write to a mapped file for 11.6 s while a mount kept crashing. A mapped read beside it took 13.4 s. We have not traced that.

**Test.** `test_an_append_is_durable_within_ten_seconds_while_a_checkpoint_saturates_the_network` in `testing/regressions/test_stall_targets.py` sometimes fails, as expected. The other misses are
tenths of a second, which only an idle machine can tell from noise. `catena-test chaos` and the scripts in `testing/measure` measure them.
