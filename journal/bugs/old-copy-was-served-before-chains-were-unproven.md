# After a power cut, meta served an old copy of etcd before the chains were found unproven

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** etcd lost its last change in a power cut. Six of eight storage servers returned within a second of each other, and the two
[witnesses of that change](old-copy-of-etcd-was-served.md) stayed down. Meta did not wait for them, and led the volume without the change.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Meta waited only once a chain was unproven, or while most servers were silent. The manager decides on a chain 2 s after the last of its holders
has returned, and meta could ask before that.

**Fix.** Meta also waits for the servers of chains on which the manager has yet to decide. At first it guessed which those were, for its first 15 s. That missed the moment
at which two servers had left their chains and the status did not yet list those as unproven. Now [the manager names them](new-manager-ends-metas-wait-for-witnesses.md).

**Test.** `test_meta_waits_for_two_late_servers_of_many_before_their_chains_are_found_unproven` in `testing/regressions/test_old_stores.py`.
