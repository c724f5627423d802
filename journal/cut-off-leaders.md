# A leader that reaches etcd but not its users

**Summary.** The election used to ask one thing of a leader: that it reaches etcd. A manager or meta leader that was cut off from its
users therefore kept its term, and every host stalled for as long as the cut lasted. Now each user tells the leader and its standbys which
of them it can reach, and the leader hands over to a standby that clearly more users reach. A cut-off meta leader costs a stall of about
2 s. A cut-off manager is replaced before the storage leases run out, so applications do not notice it.

A *user* here is any node that needs the leader. The manager's users are the storage servers, the meta servers and the clients. A meta
server's users are its clients, and also the storage servers and managers, without which it cannot write appends. A *candidate* is the
leader or one of its standbys.

## How it works

1. Each user *checks in* with every candidate, and lists the candidates that answered its last check-in within 1 s. The interval is 250 ms, and
   grows to 1 s at 3,000 users (`wire/src/control/check_in.rs`).
2. A standby counts the users that reach it but not the leader, and writes that count to etcd as a *bid*. A healthy cluster writes no bids.
3. The leader counts the users that reach it but not that standby. If the bid is over one and a half times that count for one interval plus
   250 ms, the leader ends its own validity and names the standby in etcd. That standby claims the next term at once, and any other
   standby has to wait out the usual 800 ms (`store/src/handover.rs`).

A dead user checks in with nobody, and neither does one that is cut off from all candidates. So the end of a job causes no handover, and
nor does a fault that hits all candidates alike. An answer must come back for a check-in to count, which covers one-way cuts.

A user whose own link loses packets misses now one candidate and now another. A standby therefore bids for a single user only if that
user's last twelve check-ins with it took under 200 ms, TCP's shortest retransmission timeout. Half of all servers or of all clients are
believed on any link, so that a handover also works while the links are full. If a new leader is outbid within 3 s, the wait doubles each time.

**What an isolated leader may conclude.** While it is being outbid, a manager gives silent servers 5 s in place of 1.5 s, and a meta leader
lets no session lapse. If no standby is better off, the leader stays. A manager that hears no server at all declares none dead. A meta
leader that hears none of several sessions lets none lapse until 3 s after it hears a client again, for five minutes at most. A dead
client among living ones still lapses after one lease.

**The status.** A user that has missed a candidate for 3 s tells the manager. `catena status` then names the candidate and one machine that
misses it, and `CatenaLeaderOrStandbyUnreachable` fires at the next scrape.

## Designs that we did not build

| Design | Why not |
|---|---|
| The leader resigns when it hears too few users | It cannot tell its isolation from their death. When all candidates are cut off alike they take turns for ever, and a meta server reloads its volume at each turn |
| Standbys count the requests that users send them after the leader has failed them | It needs no new traffic, but a standby then hears only the users that the leader has lost. With two servers of six lost, it reads as two against four, although the standby reaches all six |
| Each candidate publishes how many users it has heard lately | The counts are sampled at different moments, so 3,000 clients that exit together look like a cut. A lead of one user in 3,000 also drowns, and one stalled host stops a lock-step job |
| Hand over on trial, and hand back if the successor is worse | A manager on the small side of a partition would lead for long enough to let the large side's leases run out |
