# An old copy of etcd was served while all the witnesses of its last change were away

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** etcd lost its last change in a power cut that also hit the meta servers, the hosts and the servers that [had recorded the change](old-copy-of-etcd-was-served.md).
The other servers kept running, so the chains served. Meta led from the old copy. It refused the store when a witness returned, but until then a synced file could be missing or short.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Any drives could record a change, so a new leader could not tell which dead servers mattered, and it could not wait for all of them. A leader also answered with no witness at all after 0.5 s.

**Fix.** From format level 5 on, the store [names the witnesses](../named-witnesses.md). A change waits for half of them, with no time limit. A server that may have missed a restart of etcd hears more than half.

**Cost.** Changes wait while three of five witnesses have failed at once, until one returns or an operator runs `catena trust`.

**Test.** `test_an_old_copy_is_not_served_while_every_witness_is_away` in `testing/regressions/test_old_stores.py`, `testing/regressions/test_witnesses.py`, and `crates/meta/src/drive_witnesses/simulation.rs`.
