# Snapshots beside a lost writer

**Summary.** Hosts die daily, so many snapshots meet a file whose writer has gone. Release 0.3.0 said nothing if a snapshot lacked that writer's dropped writes, and a schedule took no snapshot at all for an hour.
Now every snapshot records its incomplete files, and the commands name them. A scheduled snapshot leaves out the files of a silent writer and goes on, and the schedule keeps the last snapshot that has each of them.

## How we knew

Both came from reading the documented exceptions: [the silent omission](bugs/snapshot-omits-dropped-writes.md), and [the stopped schedule](bugs/dead-host-stops-a-schedule.md). Each was then shown on a lab.

## Reporting dropped writes

| Option | Verdict |
|---|---|
| Fail once, as a directory's rename does | Not built. A nightly job would get no snapshot on the night after a death, and a repeat would leave no trace of what it lacks. |
| Take the snapshot, and print a warning | Not built. A script would not notice. |
| Take the snapshot, store the list with it, and exit with a status of its own | Chosen. Whoever restores from it months later is told too. |

The list has up to 256 paths and a count. Files do not know their parents, so the walk that finds the members also keeps the path of each file that is being written or has dropped writes.
Only a file that began to be written after the walk had passed it needs a second walk. Below format level 7 the list is only in the leader's memory and its log file.
Our first version left files out at those levels too. A review showed that a failover would then pass such a snapshot off as complete, so there a schedule still waits.

A file counts until a sync has reported its loss, or it is emptied. So a dead job's log marks each new snapshot until someone runs `sync FILE` or deletes it.

## A schedule beside an expired writer

The writer may only be cut off. It then has buffered writes and stores, and will patch the file's chunks in place when it returns.

| Option | Verdict |
|---|---|
| Take its leases, as a snapshot that a user asks for does | An earlier release did. It [dropped a cut-off host's writes](bugs/schedule-drops-a-cut-off-hosts-writes.md) although nobody wanted the file. |
| Wait until the session returns or ends | 0.3.0 did. No file in the tree had a new snapshot for an hour. |
| Wait for a few minutes, and then take the leases | Not built. It loses the same writes after a longer partition. |
| Freeze the committed version, and have the writer copy its chunks when it returns | Not built. Its writes that are still in the network would need a fence, which also fails its later writes, and a client of 0.3.0 would patch the frozen chunks. |
| Have meta copy the file | Not built. The files that hosts die on are checkpoints of many GiB. |
| Leave the file out, and say so | Chosen. It needs no change in clients, and a view already hides an entry that leads to no member. |

Leaving a file out has one danger: retention goes by count, so the snapshots that still have the file could all be deleted within the hour. The last of them therefore stays, beyond the count, while the newest snapshot lacks the file.
If more files are left out than the list can name, no snapshot is deleted.
