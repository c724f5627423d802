# The simulator, and what it found

**Summary.** Hand-written tests cover only the cases that their author thought of, and real processes manage only a few
faults a minute. So a deterministic simulator runs the production code for replication, planning and elections against
modelled drives, networks and clocks, and a seed replays any failure. It runs 100,000 seeds, which are 433 simulated
hours, in 72 s on 12 threads. It found four real bugs that the hand-written tests had missed, one of which would have
served stale data. To show that its checks can fail, we plant bugs on purpose, and the tests require that each is
caught. The rolled-back drive that this entry lists as not covered [has since been handled](rolled-back-drives.md).

**Problem.** The chain protocol departs from the paper in several places (stage then commit, heirs, joining under writes).
Hand-written scenarios test the cases that their author thought of; the chain's and the planner's all passed while the
bugs below were there. Real processes manage a few faults a minute. So the simulator was written from the promises, apart
from the protocol, and runs the production `Replica`, `Planner` and election rules. Drives, network, clocks, the store and
the loops that drive the state machines are models.

    cargo run --release -p catena-sim -- --seeds 100000     # 72 s on 12 threads of a busy machine
    cargo run --release -p catena-sim -- --seed 1649 --trace
    cargo run --release -p catena-sim -- --exhaustive       # 155 s; all but one scene end within 30 s

100,000 seeds are 816 million events and 433 simulated hours, with 428,256 server crashes, 69,470 power losses, 291,120
partitions, 80,137 manager failovers and 251,801 promotions. The rarest counted paths were a chain losing its last copy (1,014)
and a resync removing an extra chunk (2,593). The trace hash was the same on 10 and 12 threads. Seeds 0 to 299,999 pass.
After any *single* fault the longest stall was 2.54 s; after any storm all was whole within 13.8 s. [Slow drives](slow-disks.md) were added to the
faults later, which changed what each seed draws: the seeds and counts on this page are from before that.

## Real bugs

| Where | What | How often | Fix |
|---|---|---|---|
| Joiner | A live write that replaces a chunk whole needs no base, and the joiner took that for proof that its chunk was right. It reported `CaughtUp` with the write still pending. As the tail it would have served the stale chunk underneath, or none | 18 of the first 16,569 seeds | The chunk stays wanted until the write commits |
| Source | After a power cut, a joiner with a page of orphans only fetches and never lists, and only a listing asked for the heirs to be dropped. The chain stayed frozen for good. It takes 256 orphans; the simulator shrinks pages to 1 | 2 of those seeds | A blocked fetch asks too |
| Election | A leader cut off one way kept renewing, never heard that it had, and kept the standby out | 2 of 30,000 | It stops renewing when it hears nothing ([elections](leader-election.md)) |
| Planner | One delayed heartbeat of a dead process made the manager tell its wiped successor to "stop one of the two". Harmless, but it sends an operator hunting | 5 of 100,000 | It takes a run of heartbeats |

Each has a regression test beside its code. No hand-written test had found any of them.

## Can the checks fail?

Bugs can be planted (`types::sabotage`), and `cargo test -p catena-sim` requires that each is caught. Of 2,000 seeds each,
so many failed:

| Bug | Seeds | Bug | Seeds | Bug | Seeds |
|---|---|---|---|---|---|
| EarlyAcknowledgement | 1,732 | RestartUnnoticed | 773 | NoDriftAllowance | 90 |
| NoDuplicateCheck | 1,697 | LateReportBelieved | 638 | EvictedTakesOver | 53 |
| ReusedVersion | 1,626 | EarlyPromotion | 623 | CopyOvertakesWrite | 28 |
| CommitBeforeSync | 1,144 | DirtyReadWithoutQuery | 362 | OldCopyTrusted | 25 |
| EvictionWithinLease | 988 | CommitDespiteHeirs | 281 | InheritedLeasesIgnored | 13 |
| NoLeaseCheck | 948 | PatchWithoutBase | 247 | SharedStaleQuery | 11 |
| NoFenceCheck | 801 | CleanAfterRestart | 159 | UncertainVersionKept | 10 |

A cargo feature alone cannot keep the switch out of a release, because features unify across the workspace. Refusing to
compile would break `cargo build --release` and `cargo test --release` at the root. So the switch needs the feature *and* debug
assertions, and is otherwise a `const fn` that returns false.

## Files: late binding and shared fetches

Both were first written inside their threads, where only real processes could test them. A loser that lands after its own
deletion, or a fetch given up at just the wrong moment, hardly ever happens there. So the rules were pulled out as three
pure state machines, which the client's threads and the simulator both drive: `Race` (which chain has a new chunk, and which
lost), `Outbox` (when a send may begin, and what a commit says) and `Sharing` (which fetch a reader may use).

- In half the seeds, three or four clients are threads of one mount and read through one `Sharing`. The linearizability check needed no change.
- In 13% an *owner* appends, overwrites, commits, and gives its file up and takes it again, against meta's production `Volume`.
  At each commit the published layout must lead, in the ledger, to exactly what was written. A sweep may find no copy that a commit
  did not give up, and at the end nothing else of the file may be left on any chain.

| Planted bug | Seeds of 2,000 | How it shows |
|---|---|---|
| DeletedCopyKept | 958 | Not linearizable |
| EarlierFetchJoined | 68 | Not linearizable |
| FailedFetchValidates | 12 | Not linearizable |
| SizeBeforeChunks | 267 | A committed chunk is a hole |
| UnpublishedSwept | 257 | A sweep would delete a chunk that is about to be committed |
| LoserUnreported | 222 | A copy that no commit gave up |
| OverwriteOvertakesRace | 211 | A commit publishes older bytes |
| MovedWithinEpoch | 198 | A copy that no commit gave up |
| HedgeCreditedToStripe | 156 | An overwrite finds its chunk absent |
| EarlierRoundForgotten | 16 | A copy that no commit gave up |

With no bug planted, 20,000 seeds pass: the simulator found nothing wrong in these paths. At first only 5 losers in 3,000 seeds landed after
their deletion. Now a tenth of an owner's writes straggle for up to 6 s, and 362 in 20,000 do.

## Choices

- **Two kinds of check.** Linearizability is judged from the clients' history alone. But a wrong state is rarely read in
  time, so a ledger also watches every commit, and fails at the step where a member or heir lacks a committed version. That
  is what caught the joiner.
- **Seeds differ in kind.** Each draws its own subset of faults, sizes, lags and operations, and some strike again within
  250 ms of a chain change.
- **Our own exhaustive search, not `stateright`.** `Replica` is `Clone + Hash`, so the search is one short loop. It covers 13 scenes of
  one chunk on two or three targets, 6.8 million states in all, with the manager reduced to its rules. Two larger scenes
  (a member of three returning during two writes; a join with an eviction, a dirty read and a timer) did not end in 150 s and were cut down.

## What we got wrong

- With one distribution of delays, `SharedStaleQuery` survived 2,000 seeds: the acknowledgement always beat the stale answer.
  Now each seed slows some *kinds* of message. The exhaustive search had caught it at once.
- The exhaustive search missed the joiner's bug, since all its writes were partial. With whole writes too it finds it in 16 moves.
  Each search has covered a blind spot of the other.
- Seeds 128644, 236851 and 239311 failed because an old copy of a drive took over. The fault was meant to restore only
  copies below the manager's recorded mark, but jobs under way in the copy landed and brought it level. We corrected the
  fault, not the system, and those seeds show a real limit (next section).

## Not covered

- **A drive rolled back by less than the lag of its recorded mark** (a second or so, more in a large fleet) looks like the real one. If no
  other member of its chain stays up, and it is the first back, it takes over and the last writes are lost. Only waiting for a second
  holder could tell, and then one survivor would no longer be enough.
- Corruption and its repair, and the dropping of old tombstones, are not simulated. Nor are the chunk engine or
  anyone's threads: they have their own tests.
- The owner never dies or fails, and its meta answers at once. Lost owners and meta's failovers are in [meta's own simulation](meta-leases.md).
