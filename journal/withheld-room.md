# Withheld room

**Summary.** A leader's promises of room are only in its memory, so its successor gave the same room away, and accepted writes were dropped.
A silent leader had the opposite effect: its limit came off a third of the free space, and others got `ENOSPC` on a half-empty cluster.
The manager now takes what nobody can account for off the free space itself, and writes that need it wait.

## Options

| Option | Why not |
|---|---|
| Store each promise | A write to etcd for each grant. |
| Promise nothing until every owner has rejoined and reported | One dead host would stop all writes for a lease after each failover, even on an empty cluster. 0.2.0's clients report nothing. |
| Have the manager pass on the old leader's claim | It is lost if the manager restarts too, as when one machine has both. |
| Withhold the most that can have been promised | Chosen. That is a third of the free space, so only a cluster that is filling up notices. |

Only the last was built. Meta already stores which owners have unsynced writes, and those commit within five seconds, so the withholding ends with no new message from clients.
Only a write that will then fit [waits for over 10 s](bugs/refusal-waited-for-withheld-room.md). If an owner never commits, writes that need the room give `ENOSPC` after a minute.

## Checks

`testing/regressions/test_room.py` fills a cluster of 1 GiB just after a restart of meta, while another host buffers 4 MiB in each of 40 files.
0.2.0 dropped the writes of 32 to 36 files, and this design drops none.
