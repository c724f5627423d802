# A server on the wrong store

**Summary.** Starting a manager or a metadata server on an empty or outdated etcd store could destroy data: it would
reuse inode numbers, and delete chunks or replicas that the store did not list. Now each store has a random identity and
a revision. The drives remember those of the manager's store, and the manager remembers those of each volume's. A server
whose store has another identity or an older revision refuses to run. A copy that is less than about a second old still
passes. To use an old copy on purpose, see [backups](backup.md).

A mistyped `--store`, a lost etcd volume or a restored etcd backup is the one operator's mistake that could destroy
data. A meta server on such a store reuses inode numbers, and its garbage collector deletes every chunk that the store
does not name. A manager on an old store puts drives back into chains that they have since left, and has the current
copies discarded. We found both by reading the code.

| Option | Verdict |
|---|---|
| Look at what the chains hold: a new volume must find none of its inodes there | Catches only an empty store, and needs every chain to be up |
| Compare the chain versions that drives have written under with the table | Misses a chain that moved and took no writes, which is a training set's usual state |
| Refuse only the servers that know better (what the manager did, for running ones) | Any server that knew no better went on serving by the old table |
| Each store has a random identity (its *lineage ID*) and a revision, and whoever depends on the store remembers both | Chosen |

Drives remember the manager's, and the manager each volume's. Both are written lazily, within about a second, so neither a heartbeat nor a
commit waits for them. A failover does not wait for the manager either: a standby is checked before it campaigns.

The first version had a flaw, which we saw when we thought of wiping all three etcd members. For a moment a manager on
an empty store has heard from no drive, and it would have let a meta server on an empty store create its volume again.
Now the manager answers for volumes only once it has chains.

Two cases are not detected. A copy of a store that is less than about a second old passes. So does an old copy of the
manager's store, for as long as the only drives that are up are equally old.
Accepting a backup on purpose means skipping the inode numbers and terms that it does not know of: see [backups](backup.md).
