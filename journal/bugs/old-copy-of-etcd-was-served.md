# An old copy of etcd was served as healthy

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** etcd came back from a power cut as it had been 15 s earlier. The status said `healthy`. Synced files were gone, the sweep deleted
their chunks, and a descriptor of a lost file read another user's new file, which had been given its inode number.

**Found by.** An independent review of the control plane, and the outside check of the promises; the previous release's documents admitted part of it.

**Cause.** Meta compared its log with a revision that the manager kept, in the same etcd, so both went back together. The drives remembered only the
chain table's revision, which moves only when a chain changes.

**Fix.** There are four witnesses outside the store. Each drive records every volume's lineage, the manager takes the later of its own and theirs,
and it tells no meta server before the drives have reported. Each reply to a client carries the log's position, each join carries the latest that the
client has seen, and a leader whose store lacks it marks the store and exits; a leader that did not see its predecessor waits for its sessions'
clients before it serves. After all of etcd has restarted, new processes write nothing until they have compared every member with the majority.
`catena backup --from-store` turns a refused store into a backup, so that a restore loses only what the store lacks.

Those three miss the last two seconds, if every member loses them and every host and meta leader dies too. So the leader also has two storage servers write
the log's position to a drive, after each commit and before its replies. Any two will do: it asks another every 20 ms. ([It now uses a third](old-copy-is-served-while-its-witnesses-are-away.md).) A new meta process asks every server
before it campaigns. If two or more are silent and unproven chains wait for their drives, as after a power cut, it waits for those servers or for `catena trust`. A leader goes on asking
the servers that were silent, and a drive keeps a position for each recent term, so one that returns late still shows the loss.
If no drive takes a position within 0.5 s, the replies go out without it, because names must not hang with the drives. Only the other witnesses know of such a change.

**Cost.** After a power cut, calls wait for all three etcd members, or for `etcdctl member remove`. So they do if etcd's leader dies together with
every manager and meta server, because any election in etcd looks like a restart. A meta server does not start before a storage
server has reported, and waits up to 2 s for the rest. If a host died with the meta servers, reads wait up to 3 s after their restart. While a volume
changes, each drive rewrites one small file a second. Each election takes one more commit. Each commit also waits for a sync on two drives: on a busy lab with etcd, the median `mkdir` went from 2.7-3.3 ms to 4.1-5.2 ms, in three alternating runs of 400.
If all the drives hang, a commit waits 0.5 s about once in ten seconds, and if meta is cut off from the servers, about once a second. There are four new requests, new fields in heartbeats and
grants, two new files on each drive and new keys in the store, all of which the previous release ignores.

**Test.** `testing/regressions/test_old_stores.py`, where `test_the_drives_show_that_etcd_has_lost_its_last_write_when_every_host_has_died` and the three tests after it cover the last two seconds.
