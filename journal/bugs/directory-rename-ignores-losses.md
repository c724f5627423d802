# A short checkpoint could be published by renaming its directory

**Status:** partly fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A host died with unsynced writes to a shard. Another host renamed the shard's directory, with no error.

**Found by.** A review of the documented exceptions, and then a test on a lab.

**Cause.** A rename checked only the inode that it moved.

**Fix.** The rename gave `EIO` once if a file below had dropped writes, or a silent writer with unsynced ones. It now [syncs those files, and keeps failing](renamed-directory-lost-its-unsynced-shard.md). The mount's log names the files.
A host that drops stores to a mapping tells meta at once, at format level 6. Meta stores that as it does any dropped write (`meta/src/volume/syncs.rs`).
So a new leader knows of the loss, any host's `fsync`, `rename` or `link` of the file reports it, and any host's `fsync` clears it.

**Cost.** While any file of the volume has a loss or another host's unsynced writes, meta walks the renamed tree, and answers nobody else meanwhile. If such a writer is below, the rename waits until it is heard: 0.4 s, or 2 s if it is dead.

**Attempt.** At first the dropped stores were a set of their own, which only a directory's rename consulted, and only the host that had dropped them could clear.
Stored in the log, that set made every new leader fail a rename again once the host had died. Kept in memory, it was lost at a failover.

**A dead host's stores.** A store sends no request, so these were long taken for a limit of the kernel. But Catena knows which hosts have pages of a file that they have open for writing.
From format level 8, such a host registers with meta before its first page (`meta/src/volume/mappers.rs`). A rename or a link of the file, or of a directory above it, has each such host write its pages back, and takes the stores of one whose session has expired for dropped.
Nothing is recorded before that call, so a host that was only cut off can return with no error. A host that dies while it [uses the file as shared memory](small-lock-hid-a-mapping.md) is exempt, because the next user rebuilds the file.
That costs one commit at the first page fault and one after the last close. The rename also fails if the dead host had synced its stores, or, [once](dead-reader-of-a-writable-mapping-counts-as-a-loss.md), if it had only loaded through a writable descriptor.

The first fault waits for that commit. The table has medians of 60 files, from one run on a busy machine, for `open`, `mmap`, one load and `close`. A commit took about 10 ms.

| File and descriptor | 0.4.0 | With the registration |
|---|---|---|
| Old, read-only | 0.5 ms | 0.8 ms |
| Old, for writing | 0.7 ms | 12.6 ms |
| Changed in the last 30 s, for writing, which commits its ownership too | 22 ms | 19 ms |

No way to save it has been built. A registration that is not durable before the first store is lost if the host and the leader fail together, as in a power cut.

**Syncs and snapshots** at first ignored those registrations. A sync now calls the same `collect_stores`, and a snapshot lists the file as incomplete while a mapper that expected stores is silent.
Telling a file's readers of each expiry would have cost a recall of them all. So a host with only a cached lease now asks meta at each `fsync`, which is one round trip.
A sync makes other hosts drop the pages that they have mapped for writing, unless all concerned seem only to read. It waits until a dead mapper has expired.

**Another writer's sync and `close`** at first ignored a lost mapper, since that writer may be saving the file anew. Now that [rewriting ends a loss](close-reports-a-loss-that-was-rewritten.md), a write lease says that a mapper is lost, and meta records its stores as dropped at the writer's sync or `close`, dated by that lease. A truncate records them at once.
So a partial overwrite beside a dead or cut-off mapper fails one `fsync`, and each `close` before that, even if the mapper had synced its stores.
We first recorded them at the grant. A cut-off host that had only loaded zeros then got `EIO` from `msync` after any other host's write, which an older test caught.
We then counted every mapper that expected stores. An outside test showed that LMDB's first commit after a host's death gave `EIO`, since its read-only mapping looks blank, and so did every `close` of a shard that a dead host had only read.
So a writer hears only of mappers that have written pages back, which costs such a mapper one more commit.

**Still open.** A writer is not told of a host that died before its first write-back had been registered. Nothing then tells that host from one that only loaded, and the attempt above failed healthy jobs.
A host that only stores to its own mapping is not told by its `msync`, `fsync` or `close`. That was built, and the random fault test found each survivor's `msync` failing after another mapper's death, although that mapper had synced.
Such a host can never end the loss by rewriting, and the kernel sends the same request for an `msync` of its own page as for an `fsync`. Its rename or link of the file does fail.
Neither error can be limited to real losses. A host that has only loaded, or has synced, [sends the same requests](alternate-rows-passed-for-loads.md) as one that then stores and dies.

**Test.** `test_a_directorys_rename_reports_another_hosts_dropped_stores`, `test_another_hosts_sync_or_rename_reports_dropped_stores` and `test_a_directorys_rename_fails_until_the_loss_below_it_is_cleared` in `testing/regressions/test_silent_hosts.py`.
`testing/regressions/test_unsaved_stores.py` has those of mappings. `test_a_writers_sync_reports_a_dead_hosts_first_stores` and `test_a_mappers_sync_reports_a_dead_hosts_stores` there show what is open.
