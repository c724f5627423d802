# Leases that one rule explains, and what a simulation found in them

**Summary.** The kernel asks the mount about every component of every path, so clients must answer from their caches,
yet never give a stale answer. A client caches only under a lease from the metadata service (meta), and meta recalls
that lease before it changes anything that the lease covers. A file's names and its contents have separate leases, so a
`chmod` or a rename does not flush buffered data. The 41 hand-written tests passed at once, but a randomised simulation
then found six bugs, the rarest in 3 of 100,000 seeds. After the fixes, 100,000 seeds passed. One limit remains: if a
mount dies within ten seconds of a failover, changes to existing files wait up to 10.5 s.

**Problem.** The kernel asks for every component of every path, so clients must answer from their own caches, and still
never be stale. The protocol is in `wire::meta`; this is why it is as it is.

- **Meta changes nothing that a lease covers, even for the holder's own call.** The alternative is for a client to patch its
  caches from each reply, which leaves a moment in which its other threads see the old name after another host has seen the new one.
  The cost would be a recall's round trip, so a call can carry releases.
- **Names and contents are separate rights.** A `chmod` or a rename does not flush a checkpoint or drop cached bytes.
- **Entries are leased through the inode that they name.** A create recalls nothing but the directory's times, and
  those are then withheld for a second: 50 creates under a client that keeps asking cost one recall, not 50. (Now only if
  a create [did have to recall somebody](small-operations.md), and [at first for less](small-files.md#stats).)
- **A directory's times are leased for only a second.** Otherwise a host that once ran `ls` and died would stop all
  creates there for ten.
- **A silent session lapses; it does not end.** The lapse is durable and voids its read leases, so no later leader waits for
  it. It keeps its buffered writes and its locks until someone wants that file, or for an hour. A `stat` counts as wanting:
  an answer that ignores buffered writes is right only if they are lost.
- **Locks are durable.** That costs a commit for each, and saves a reclaim protocol.

A new leader does not know the read leases. It serves reads, creates and owners at once, and holds whatever could conflict until
every session that has not lapsed has reclaimed. *The limit:* if a mount dies within ten seconds of a failover, as when the
whole cluster is restarted, changes to files that already exist wait up to 10.5 s.

## The simulation

`SEEDS=100000 cargo test --release -p catena-meta simulation` runs the production volume and log against minimal clients, under
reordered, doubled and lost messages, frozen clients, leaders that die mid-commit and chunk writes that land late. After each step
it compares all that any client may believe with what is durable. The 41 hand-written scenarios passed at their first run. The
simulation then found these, each of which now has a scenario too:

| Seeds that failed | Bug |
|---|---|
| 2 of 200 | Reclaimed leases had serial zero, so an old release, retried through the new leader, ended a later grant of ownership. Claims now carry their serial |
| 7 of 200 | A reply that was lost left a hold that its client did not know of, and the unlinked file was kept for ever. Holders of unlinked files are now reminded |
| 3 of 3,000 | A repair cut the layout when it ended, under a reader that had come meanwhile. It now cuts when it starts |
| 1 of 20,000 | A fenced writer retried its reservation, and the fresh reply named a new chunk on a chain that had not been fenced |
| 2 of 20,000 | A session came back from a lapse, and the leader died before recording that it had heard so. The next voided its leases without waiting until it knew |
| 3 of 100,000 | A write lease that its client did not claim could be ended by an old release. It is now recalled and fenced |

The fix for the last had a bug of its own, which seed 60 caught. Then 100,000 seeds passed. One assertion was wrong and was
corrected: a client that caches a file may itself be its new owner while the grant is on the way.

To see that it can fail, we broke the code by hand in ten ways. Of 1,500 seeds, these many failed: answering before the commit
1,500; lapsing early 1,212; releases ignoring serials 989; truncation leaving its tail 960; sweeping a live generation 735; hiding a
lapse 718; no reclaim period 688; no duplicate check 560; trusting the last leader's append 257; fencing only the last chunk of a lost
writer **1**. Because of that last figure, clients now freeze more often in the middle of a write, which is what exposed the
bugs at 20,000 seeds. It does not cover locks, directories' leases, clock drift or the real client; `catena-test chaos` runs the real client.
