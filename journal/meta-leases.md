# Leases that one rule explains, and what a simulation found in them

**Summary.** The kernel asks the mount about every component of every path, so clients must answer from their caches,
yet never give a stale answer. A client caches only under a lease from the metadata service (meta), and meta recalls
that lease before it changes anything that the lease covers. A file's names and its contents have separate leases, so a
`chmod` or a rename does not flush buffered data. The 41 hand-written tests passed at once, but a randomised simulation
then found six bugs, the rarest in 3 of 100,000 seeds. After the fixes, 100,000 seeds passed. One limit remains: if a
mount dies within ten seconds of a failover, changes to existing files wait up to 10.5 s.

The protocol is in `wire::meta`. These are the reasons for its rules.

- **Meta changes nothing that a lease covers, even for the holder's own call.** The alternative is for a client to
  update its caches from each reply. That leaves a moment in which its other threads see the old name after another host
  has seen the new one. Our rule would cost a round trip to recall the caller's own lease, so a call can hand leases
  back as it is made.
- **A file's names and its contents have separate leases.** A `chmod` or a rename does not flush a checkpoint or drop
  cached bytes.
- **A directory entry is leased through the inode that it names.** So a create recalls only the lease on the directory's
  timestamps. Meta then does not grant that lease again for a second, and 50 creates beside a client that keeps asking
  cost one recall, not 50. (It is now withheld only if a create [did have to recall it](small-operations.md), and
  [at first for less time](small-files.md#stats).)
- **A directory's timestamps are leased for only a second.** Otherwise a host that once ran `ls` and died would stop all
  creates there for ten seconds.
- **A silent client's session expires, but does not end.** The expiry is recorded durably and voids the client's read
  leases, so no later leader waits for that client. The client keeps its buffered writes and its locks until another
  host wants that file, or for an hour. A `stat` counts as wanting the file, because an answer that ignores buffered
  writes is right only if those writes are then discarded.
- **Locks are durable.** That costs a commit for each, and saves a protocol for reclaiming them after a failover.

A new leader does not know who has read leases. It serves reads, creates and files' exclusive writers (*owners*) at
once. It delays any call that could conflict until every unexpired session has reclaimed its leases. *The limit:* if a
mount dies within ten seconds of a failover, as when the whole cluster is restarted, changes to files that already exist
wait up to 10.5 s.

## The simulation

`SEEDS=100000 cargo test --release -p catena-meta simulation` runs the production volume and log against minimal clients, under
reordered, doubled and lost messages, frozen clients, leaders that die mid-commit and chunk writes that land late. After each step
it compares all that any client may believe with what is durable. The 41 hand-written scenarios passed at their first run. The
simulation then found these, each of which now has a scenario too:

| Seeds that failed | Bug |
|---|---|
| 2 of 200 | Serial numbers order grants and releases, but reclaimed leases had serial zero. So an old release, retried through the new leader, ended a later grant of ownership. A reclaimed lease now keeps its serial |
| 7 of 200 | After a lost reply, meta had a client on record as using a file that the client did not know of, so the unlinked file was kept for ever. Meta now reminds the clients that hold unlinked files |
| 3 of 3,000 | The repair after a lost writer truncated the file's layout when it ended, under a reader that had come meanwhile. It now truncates when it starts |
| 1 of 20,000 | A fenced writer retried its reservation, and the fresh reply named a new chunk on a chain that had not been fenced |
| 2 of 20,000 | An expired session came back, and the leader died before it had recorded that. The next leader voided the session's leases without waiting until the client knew |
| 3 of 100,000 | A write lease that its client did not reclaim could be ended by an old release. It is now recalled and fenced |

The fix for the last had a bug of its own, which seed 60 caught. Then 100,000 seeds passed. One assertion was wrong and was
corrected: a client that caches a file may itself be its new owner while the grant is on the way.

To see that the simulation can fail, we broke the code by hand in ten ways:

| Planted bug | Seeds that failed, of 1,500 |
|---|--:|
| Answering before the commit | 1,500 |
| Expiring a session early | 1,212 |
| Releases ignore serials | 989 |
| Truncation leaves the bytes past the new size | 960 |
| Collecting chunks of a generation that is still being written | 735 |
| Not telling a client that its session expired | 718 |
| No time for reclaiming leases | 688 |
| No check for duplicate calls | 560 |
| Trusting the last leader's append | 257 |
| Fencing only the last chunk of a lost writer | **1** |

Because of that last figure, simulated clients now freeze more often in the middle of a write, which is what exposed the
bugs at 20,000 seeds. The simulation does not cover locks, directories' leases, clock drift or the real client;
`catena-test chaos` runs the real client.
