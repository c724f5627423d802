# A leader that reaches etcd but not its users

**Summary.** The election used to require only that a leader reaches etcd. A manager or metadata leader that was
partitioned from the nodes that use it therefore stayed leader, and every host stalled for as long as the partition
lasted. Now each of those nodes tells the leader and its standbys which of them it can reach, and the leader hands over
to a standby that clearly more nodes reach. In one to four runs of each case on a busy machine, a partitioned metadata
leader cost a stall of about 2 s. A manager that was partitioned from all storage servers was replaced before their
leases ran out, so the longest call took 0.1 to 0.3 s, against 13.3 s before.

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

A user whose own link loses packets misses now one candidate and now another. A standby therefore bids for a single user only if at
most two of that user's last sixteen check-ins with it took over 50 ms, our shortest retransmission timeout. Half of all servers or of all clients are
believed on any link, so that a handover also works while the links are full. Clients that are under 1% of the users [must have missed the leader for 2 s](bugs/leaders-handed-over-for-three-users.md). If a new leader is outbid within 3 s, the wait doubles each time.

**What an isolated leader may conclude.** While it is being outbid, a manager gives silent servers 5 s in place of 1.5 s, and a meta leader
lets no session lapse. If no standby is better off, the leader stays. A manager that hears no server at all declares none dead. A meta
leader that hears none of several sessions lets none lapse until 3 s after it hears a client again, for five minutes at most. A dead
client among living ones still lapses after one lease.

**The status.** A user that has missed a candidate for 3 s tells the manager. `catena status` then names the candidate and one machine that
misses it, and `CatenaLeaderOrStandbyUnreachable` fires at the next scrape.

## Measurements

`testing/measure/cut-off-leaders` makes each cut for 15 s under `catena bench train`, in a lab of six servers and three mounts. The table gives the longest
call of any kind. "Before" is one run of `c411024`. "After" is the range of one to four runs on a shared machine, whose load average was between 40 and 340.

| Cut | Before | After |
|---|---|---|
| The manager from all servers, both ways or one | 13.3 s | 0.1-0.3 s, no chain changed |
| The manager from two servers of six | 1,068 chain changes | 0.2-0.4 s, no chain changed |
| The same from all servers, and one server dies | | 3.7 s at most |
| Meta from all clients, both ways or one | The job failed | 1.8-2.0 s |
| Meta from one client | | 1.7-2.0 s |
| Meta from all servers | 15.3 s | 1.8 s |
| Meta from the managers, and one server dies | | 2.1 s at most |
| Both managers, or both meta servers, alike | The whole cut | The whole cut, with no error and no handover |

No call failed, and each cut of one leader caused exactly one handover. The status named the server after 3.1 to 4.5 s, except for two runs at
9.1 and 9.2 s that we did not explain; the clock starts before the script makes its six cuts one by one. When both managers are cut off, the status says that the manager hears no server. A killed
mount still holds others up for 10.5 s (`catena-test chaos DIR --faults kill --on mount`).

**Separate machines**, started by `testing/measure/machines`: three control machines, four storage servers, and two hosts that each ran the main job. With the leaders' machine and one
standby's cut from the storage servers, both terms went to the third machine and the longest read or append took 0.26 s. With the leaders' replies to the hosts dropped,
it took 2.3 s. With every link capped at 100 Mbit/s and full for 45 s, no leader changed. These are single runs.

**The cost.** `catena-test fleet DIR --servers 60 --drives 4 --rack 5 --clients 3000` on a quiet machine of 32 cores, three runs each of `b53d9e1` and its parent:
the idle manager went from 0.38-0.40 cores to 0.61-0.68, and all 3,000 idle clients with their servers from 4.9-5.2 cores to 7.3-8.0. The connection storm, a dead rack
and the manager's death caused no handover. We have not cut a leader off at that size; by the intervals, the handover should take up to 1.5 s longer.

**The simulator** runs the production rules for the managers, with two new faults: the leader loses most servers, or each manager loses one. It catches three planted bugs: a leader that ignores
bids stalls clients, one that ignores its own users trades places six times, and a standby that accepts an old nomination leads beside the leader.

## What we got wrong

- The first test for a lossy link was "no answer over 200 ms among the last twelve". Then our connections' shortest retransmission timeout was lowered to 50 ms, and most losses no longer
  showed. With 30% loss on one server and one mount, six labs made five needless handovers in 75 s. With the present test, six labs beside them made none.
- Users notice the end of a partition up to a second apart. In one simulator seed of 20,000, that moment looked like a better standby. A user that has just
  regained a candidate now counts for the leader for 1.25 s.

## Designs that we did not build

| Design | Why not |
|---|---|
| The leader resigns when it hears too few users | It cannot tell its isolation from their death. When all candidates are cut off alike they take turns for ever, and a meta server reloads its volume at each turn |
| Standbys count the requests that users send them after the leader has failed them | It needs no new traffic, but a standby then hears only the users that the leader has lost. With two servers of six lost, it reads as two against four, although the standby reaches all six |
| Each candidate publishes how many users it has heard lately | The counts are sampled at different moments, so 3,000 clients that exit together look like a cut. A lead of one user in 3,000 also drowns, and one stalled host stops a lock-step job |
| Hand over on trial, and hand back if the successor is worse | A manager on the small side of a partition would lead for long enough to let the large side's leases run out |
