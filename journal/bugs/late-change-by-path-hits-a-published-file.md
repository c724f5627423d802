# A cut-off host's late `open` emptied the checkpoint that another had published

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A host was cut off, and its job called `open("draft", "wb")`. Another host wrote `draft`, and renamed it to `step-100`. When the first host returned, its `open` succeeded and `step-100` was empty.
Every other change by path did the like, on a mount and in the Python package.

**Found by.** An outside test of the Python package.

**Cause.** The path was walked in the cache, under names leases. The change then went out by inode, and was sent again after the partition, however long those leases had been gone.

**Fix.** A change carries the lookups that it rests on (`client/src/names/walks.rs`). If the session has found its leader again since one of them, meta is asked about that name before each copy of the change is sent.
A name that has changed withdraws the change with `ESTALE`, and the kernel or the package walks the path again. An `open` for writing makes the same check.
The package records its own walk. The mount puts the path together from the calling thread's last 64 lookups (`mount/src/kernel/trails.rs`).

| Option | Why not |
|---|---|
| `ESTALE` for every change that began before a rejoin | The kernel repeats a call only once. A second outage, or two ranks that create one file, would give the error to a program whose path had not changed |
| Date the change by its own request | A call can wait in any lookup of its path, and `O_TRUNC` is a request after the `OPEN` |
| Check with a lookup, which takes a lease | The grant can queue behind a recall that the waiting truncate holds up |

**Cost.** With no fault, no call to meta. After an outage or a failover, one round trip for each name of a waiting change's path. The mount keeps up to 64 names for each of at most 8,192 threads.

**Limits.** Names in other volumes are not checked, so that their outages hold up no change. A serving process does not inherit its predecessor's record of lookups, and [has the kernel walk again](crash-in-a-partition-let-a-late-open-empty-a-checkpoint.md) instead.

**Test.** `test_a_late_change_spares_what_another_host_has_published` and `test_a_late_change_through_a_descriptor_follows_its_file` in `testing/regressions/test_late_changes_by_path.py`.
