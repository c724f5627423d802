# An old copy of etcd was served as healthy

**Status:** partly fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** etcd came back from a power cut as it had been 15 s earlier. The status said `healthy`. Synced files were gone, the sweep deleted
their chunks, and a descriptor of a lost file read another user's new file, which had been given its inode number.

**Cause.** Meta compared its log with a revision that the manager kept, in the same etcd, so both went back together. The drives remembered only the
chain table's revision, which moves only when a chain changes.

**Fix.** There are three witnesses outside the store. Each drive records every volume's lineage, the manager takes the later of its own and theirs,
and it tells no meta server before the drives have reported. Each reply to a client carries the log's position, each join carries the latest that the
client has seen, and a leader whose store lacks it marks the store and exits; a leader that did not see its predecessor waits for its sessions'
clients before it serves. After all of etcd has restarted, new processes write nothing until they have compared every member with the majority.
`catena backup --from-store` turns a refused store into a backup, so that a restore loses only what the store lacks. What remains: if every member
loses its last two seconds and every host and meta leader dies too, nothing is left that knows of them. To close that, each commit would have to wait
for a write to the drives.

**Cost.** After a power cut, calls wait for all three etcd members, or for `etcdctl member remove`. So they do if etcd's leader dies together with
every manager and meta server, because any election in etcd looks like a restart. A meta server does not start before a storage
server has reported, and waits up to 2 s for the rest. If a host died with the meta servers, reads wait up to 3 s after their restart. While a volume
changes, each drive rewrites one small file a second. Each election takes one more commit. There are two new requests, new fields in heartbeats and
grants, a new file on each drive and new keys in the store, all of which the previous release ignores.

**Test.** `testing/regressions/test_old_stores.py`, in which `test_the_last_writes_of_etcd_are_missed_when_no_witness_is_left` shows what remains.
