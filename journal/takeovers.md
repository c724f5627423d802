# Taking over a dead process's session

**Summary.** When a mount's process is replaced, its successor must keep the host's open files and locks, report the writes that died,
and not leave other hosts waiting for a 10 s lease. The client now saves its handles, locks and errors in the recovery table, and marks each file that has unsynced writes.
The successor joins meta under a new client ID and names the old one. Meta ends the old session and moves its holds and locks in one durable step.
Another host can read the dead process's file 5 to 8 ms later, where it used to wait 10.2 s. Before a planned handover the client shrinks its write-behind while calls go on,
which cut the pause under a checkpoint from 1.2 s to 0.12 to 0.17 s.

## The problem

A restarted mount was a new client. Its predecessor's session kept every lease and lock until it expired, so other hosts, and the restarted host itself, waited ten seconds.
After that, unlinked files that the host had open could be deleted, and its locks could go to others. Nothing recorded which writes had died.

## Which identity the successor takes

We compared three designs on paper and built the third.

| Design | Why not, or why |
|---|---|
| End the old session, then lock and open again | Another host can take a lock between the two steps, and an unlinked file is deleted one second after its last hold ends. |
| Keep the client ID, and skip a range of sequence numbers | Locks would not have to move. But meta would have to tell two processes apart within one session. For example, when it drops a dead writer's large append it drops all of that client's later records, which would include the successor's. |
| A new ID that names its predecessors | Meta already knows how to end a session: it fences the files that were being written, fails the waiting calls and drops the unwritten large appends. Only moving the holds and locks is new, and it needs no new stored record. |

A takeover has two round trips. The first join ends the old session, and gives the new one *all* its holds. Meta answers as it does after a failover, by asking for claims.
The second join claims the open files, and meta drops the other holds. The claims also reveal a lock that was lost because the old session had expired, so that case needed no code of its own.

The successor saves its own ID beside its predecessors' before it sends anything. If it dies too, the next process names them all.

A client that may only read a volume cannot take over a writer's session, because meta sets the same guest bit in the predecessors' IDs as in the caller's.
Otherwise the right to take over a session is knowledge of its random 62-bit ID, as it is for every other request in a session. Tying it to one certificate
would need a new stored record, and would break a restart that picks up renewed credentials.

## Which writes died

A file is marked before its first buffered write returns, and unmarked when all its writes are durable. Further writes only compare a few fields in memory.
The mark and the file's errors share one record, so a successor turns the mark into an error atomically, and a second crash cannot lose the error.

The mark can be wrong in one direction. If a commit or an append became durable and the process died before it heard so, the file reports `EIO` although nothing was lost.
Asking meta would need a stored outcome for the dead session's calls, and the application has to handle the error anyway.

An open and a release take about 0.3 µs longer with a recovery table (1.0 to 1.2 µs against 0.8 µs, in a development build). Reads do not touch the table.

## Making a handover short

The last flush of a handover runs with all calls stopped. A checkpoint keeps the 192 MiB of write-behind full, so the pause is the time to send all of that.

    cargo build --workspace && target/debug/catena-test measure takeover

The lab has etcd and three servers on one shared 32-core machine, with a load average of 44 to 65. Its drives are throttled to 150 MiB/s. The data is random, and after each handover every byte is read back.
The table shows three alternating runs. The pause runs from the last write to another host's first read, and does not include starting a process.

| Before the calls stop | Longest write, ms | Pause, ms |
|---|---|---|
| Nothing | 60, 62, 80 | 1221, 1206, 1237 |
| Sync the file | 1198, 1147, 1273 | 1206, 1207, 1231 |
| **Shrink the write-behind to 32 MiB, then sync** | 238, 239, 238 | 116, 167, 138 |
| A crash, with a takeover | 86, 105, 136 | 5, 6, 8 |
| A crash, without one | 678, 751, 588 | 10226, 10133, 10302 |

Syncing first makes things worse: the writer waits for the whole backlog, and then fills it again at once. The client instead takes its own write budget, 4 MiB at a time
and in turn with the writers, and holds it until the handover. That adds nothing to the write path, and dropping the credit cancels the handover.
Both figures grow as the drives or the link get slower: 32 MiB takes a second at 32 MiB/s.

## What we got wrong

- **We thought that a dead process's delayed join was harmless.** With restarts added to meta's simulation, 3 of 1,500 seeds never came to rest. A first join that arrived after the
  successor's had opened a session that nobody would end for an hour, and that session kept an unlinked file from being collected. Meta now remembers the IDs that were named as predecessors,
  and successors name them again to each new leader.
- **We expected lost locks to be handled already.** Reads and writes wait for a valid session before they check for errors, but a truncate and `fallocate` did not unless the host had a write lease.
  The holder of a lock that had gone to another host could therefore still resize the file. That was also possible without a restart, after a partition.
- **A guest could have stalled a failover for ever**, by passing its session from one ID to the next and never sending claims. We saw that while designing, and meta refuses such a takeover once the claims are overdue.

`SEEDS=30000 cargo test -p catena-meta clients_restart` failed on one seed, 23295, in a step that involves no restart. The simulated client abandoned a file and then accepted a late grant
of the same ownership. The real client ignores such a grant (`ended_epoch` in `client/src/inode.rs`). The simulated client now does too, and the checks are unchanged.
