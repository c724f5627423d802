# An old copy of etcd is served while all the witnesses of its last change are away

**Status:** open. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** etcd lost its last change in a power cut that also hit the meta servers, the hosts and the two servers that [had recorded the change](old-copy-of-etcd-was-served.md).
The other servers kept running, so the chains served. Meta led from the old copy. It refuses the store when a witness returns, but until then a synced file can be missing or short.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Meta waits for absent servers only while their chains do. The other drives learn of a change up to two seconds later.

**Fix.** In part. Three servers now record each change, so the loss of any two leaves a witness. The bug remains if all three are away, or if both are when a third was down or took over 20 ms.

No fix can both serve and be right then. Every node that is up has the same state as if etcd had lost nothing, so meta would have to wait whenever etcd may have restarted and two servers are away.
That would stop every volume after one failure of a rack with etcd's leader and the meta leader in it, although etcd's disks are sound.
That was tried, by making meta wait for every silent server if there are two or more. The expected failure then passed, but `test_new_leaders_do_not_wait_for_servers_that_have_died_while_the_others_kept_running`
failed: with two dead servers and a sound store, `mkdir` never returned. A large cluster nearly always has two dead servers, so the change was not kept.
More witnesses only raise the number of servers that must be away, and each commit waits for all of them.

**Cost.** Each commit of meta waits for the slowest of three drives, not of two, but for the third at most 20 ms.

**Test.** `test_an_old_copy_is_refused_while_two_witnesses_are_away_and_their_chains_serve` in `testing/regressions/test_old_stores.py` shows the part that is fixed.
`test_an_old_copy_is_not_served_while_every_witness_is_away` is expected to fail.
