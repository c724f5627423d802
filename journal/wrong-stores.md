# A server on the wrong store

**Summary.** Starting a manager or a metadata server on an empty or outdated etcd store could destroy data: it would
reuse inode numbers, and delete chunks or replicas that the store did not list. Now each store has a random identity and
a revision. The drives remember those of the manager's store, and the manager remembers those of each volume's. A server
whose store has another identity or an older revision refuses to run. A copy that is less than about a second old still
passes. To use an old copy on purpose, see [backups](backup.md).

A mistyped `--store`, a lost volume or a restored backup is the one operator's slip that could destroy data. A meta server on such a
store reuses inode numbers, and its sweep deletes every chunk that the store does not name. A manager on an old one seats drives that
have since left their chains, and has the true copies discarded. Both were found by reading the code.

| Option | Verdict |
|---|---|
| Look at what the chains hold: a new volume must find none of its inodes there | Catches only an empty store, and needs every chain to be up |
| Compare the chain versions that drives have written under with the table | Misses a chain that moved and took no writes, which is a training set's usual state |
| Refuse only the servers that know better (what the manager did, for running ones) | Any server that knew no better went on serving by the old table |
| Each store has a random founding number and a revision, and whoever depends on it remembers both | Chosen |

Drives remember the manager's, and the manager each volume's. Both are written lazily, within about a second, so neither a heartbeat nor a
commit waits for them. A failover does not wait for the manager either: a standby is checked before it campaigns.

The first version had a hole, which wiping all three etcd members suggested. For a moment an empty manager has heard from no drive, and would
have let an empty meta server found its volume anew. Now it answers for volumes only once it has chains.

What remains: a copy less than a second or so old passes. So does an old manager's store for as long as only drives of the same age are up.
Accepting a backup on purpose means skipping the inode numbers and terms that it does not know of: see [backups](backup.md).
