# Restoring old metadata over new chunks

**Summary.** If etcd is lost, the file data on the drives is intact but has no names. Restoring an etcd snapshot would
be unsafe, because the drives have changed since: inode numbers would be reused, stale replicas would serve, and newer
data would be deleted as garbage. So `catena restore` starts a fresh range of identifiers (an *era*), rebuilds the table
of replica chains from what the drives remember, and makes a file that was truncated since the backup return `EIO`
instead of zeros. In one run with ten million files, on a busy machine and with no data in the chains, the backup took
17 s and the restore 85 s. This entry allows 63 restores; [a later fix](bugs-found.md) lowered the limit to 31.

**Problem.** If etcd is lost, 40 PB of intact chunks have no names. Copying the metadata is easy: a volume is [a log](meta-log.md), and reading it
to its end gives the volume at that instant, even if it is trimmed meanwhile. `catena backup` reads it through the leaders, so it works for
an embedded store too. The hard part is that the drives have moved on, which is why [an old store is refused](wrong-stores.md). We listed what
would go wrong if it were not.

| With an etcd snapshot | Now |
|---|---|
| Inode numbers and generations are given out again, so a new file names an old file's chunks. Old fences refuse new writers | The restore begins a new *era* |
| A member that has since left its chain serves stale bytes, and the true copies are discarded | The chains come from the drives |
| A file that has since grown shows those bytes when it is extended; an old writer that wakes can overwrite a new one | Each restored file is fenced and trimmed before its first write |
| A file that has since been truncated reads as zeros | The restore finds it, and it gives `EIO` |
| Twenty seconds later, the sweep deletes all that was written since | Not until `catena restore finish` |

## Eras

After a restore, no inode number may be used twice. Skipping a billion numbers fails when one backup is restored twice.
The time of day would do, but nothing else in Catena depends on it. Asking the chains for the highest inode number
misses deleted files that a mount still knows. So the top six bits of leaders' terms, inode numbers, revisions and chain
versions count restores, and we call that count the *era*. The cluster's era is that of its chain table, which every
drive already remembered, and restoring a volume first advances it. No stored format changed. The old store needs no new
check either: its revision is now lower, so it is refused as an old copy. The cost is a limit of 63 restores (since
lowered to 31).

## The chain table

Our first plan was to keep the backup's chains and let each member prove itself by the highest version that it holds. That is wrong: a joiner that has
copied one recent chunk has the highest version and almost none of the data. Only the table knew who was a member. So each drive now also records the last version
that it saw of each of its chains, within a second, and the highest across all drives counts. `catena restore table` listens in a manager's place, and so
also hears servers that the backup never knew. It does not go on while one is silent. Servers that kept running keep their seats and copy nothing.

## False zeros

A deleted chunk needs no care: the layout names it, so its absence is `EIO`. But truncation shortens the last chunk in place, and a short chunk is also how a
sparse file ends. The layout cannot tell them apart, and recording each chunk's length would be a row for each chunk.

The difference is that a chunk is shortened only after a new *fence*, a record in its chain that rejects the file's
writes from earlier epochs. The backup records the last epoch. The restore lists the chains anyway, to name the damaged
files, and tests whether each fence that it meets is newer than that epoch. (The test is an empty write to a chunk that
cannot exist, which is refused either because of the fence or because the chunk is absent.) A short chunk behind a newer
fence is treated as lost. So a sparse file that was fenced for another reason can give `EIO` needlessly. **Bytes that
were overwritten in place since the backup cannot be detected**, and the restored file shows their later contents.

## How we know

`tests/files/backups.rs` takes a backup on a real lab, then evicts a server, and overwrites, appends to, truncates, deletes and creates files. It wipes all three etcd members, brings the stale server
back, restarts another, restores, and checks each row above through an old client and a new one. `planner/tests/restores.rs` restores a table after the fleet has tripled, during a repair, and twice from one backup.
The simulator does not restore.

With [ten million files](meta-scale.md), once, on a busy machine: the backup took 17 s and 2.5 GiB (it caught the log in the middle of a rewrite), the restore 85 s, and the
meta server served 17 s after its start. The chains were empty there. Listing them costs more in a full cluster, and has not been timed.
