# The simulator of files

**Summary.** The client's leases, appends, syncs and locks were tested only on real processes, and meta's simulation used an imitation of the client.
Now [the production client and the whole meta process](../testing/file-sim/README.md) run together as coroutines on a virtual clock, and one seed decides every switch, delay and fault. Neither was rewritten: they take their locks, threads and clocks from one small crate.
A seed simulates two to four hosts in about 0.1 CPU-s. With their fixes taken out, it finds @N@ bugs from [the list](bugs/README.md). Meta's own simulation stays, because its planted bugs have not been shown to this one.

## The problem

74 of the first 394 bugs concerned writes, locks and syncs. Most needed a fault at one exact moment, so they were found by luck or by reading, and their tests take 10 to 30 s of real leases.
Meta's simulation could not find them: its client is written for the test, with no threads, locks or pages. Each change to the protocol also has to be written twice.

## Choices

Only the chosen designs were built, so the reasons against the others are estimates.

| Question | Chosen | Not chosen |
|---|---|---|
| How to control blocking code | Swap what is under it (`catena-os`) | Rewriting the client as events and actions would move reads and sends off the caller's thread. `shuttle` and `loom` have no clock |
| What a simulated thread is | A coroutine with its own stack (`corosensei`). A whole run is one thread of the system, so runs fill all cores, and a planted bug stays local to its run | Real threads that pass a token: a run has 20,000 switches, and each would cost two system calls |
| How much of meta | All of it but the listener: election, term, worker and collector | Only `Volume`, under a driver written for the test. That would be another imitation, of the code that several of the bugs were in |
| Where the network ends | In `Caller`, so the search for the leader and the encoding are real | At the socket, which would spend the run on TLS |
| Where the chains end | Below `ChunkClient`'s table, placement and doubts. Retries, hedged reads and relays are left out | At the lanes. That would cover those too, but ties the simulator to the fastest-changing code |
| The switch | A thread-local scheduler that only debug builds look for. The types are the same in both kinds of build | A cargo feature, which needs a second build of everything |

`tokio`'s channels and `select!` work with no runtime, so only its timers and `spawn` needed replacing (`catena_wire::task`).

## What it finds

Each row is a test. The seed is the first that failed when the test was written, with only that workload running.

| Bug, with its fix taken out | Fixed before or after `8e22b121` | Workload | Seed |
|---|---|---|--:|
@TABLE@

These were chosen by us, and several workloads and checks were extended with the bug in mind. So they show that the checks can fail, and not what share of unknown bugs would be found.

**These were planted too, not found in a short search, and removed again:** @MISSED@.

The simulator was written on the unreleased line (commit `3c45cc8b`), and [brought across](gates.md) without the checks of features that are not here: packs of the log, referees, tree leases and leases through outages.
On this line it has found [a needless error after a remount](bugs/handover-before-a-failover-reports-a-loss.md) and one more case of [a needless doubt](bugs/truncated-file-is-needlessly-in-doubt.md). The checks pass over both.

@CAMPAIGN@

## What went wrong

The numbers here are from the unreleased line.

- **Busy programs hide lost writes.** At first every program used every kind of call. Some host then always read the file, which recalls the owner's lease, so an owner seldom died with a size that only `stat` had seen.
  Each run now draws a few kinds of call and of fault, often only one. `seen-size-disappears` went from none in 800 seeds to two in 100.
- **A seed failed among others, and passed alone.** Meta drew one secret for each process, so a process's first run used one more random number. Comparing two fresh processes cannot show that.
  The test now also compares a fresh process with a used one.
- **Models that never fail a write** left the paths after an error untested, and `UnwrittenAppendPublished` went unnoticed. Writes now also fail with an open outcome.
- **A planted bug needed too many coincidences.** `CancelledAppendsUnfenced` shows only if a host falls silent as it sends a large record, and stays so until others have taken its place. One search of `log` ran for 11 minutes in vain.
  `stranded-log` aims every fault at that moment, and finds it in 4 of 100 seeds.
- **The search for an order gave up** about once in 900 seeds, on many concurrent writes to different cells. Such a history is now checked for its size and for each cell separately, which is weaker only across cells.
- **Six failures were the checks' own.** A synchronous write reports a loss as `fsync` does. A poll that arrives late renews a dead host's lease. A reader may already be the owner at meta.
  A host that unmounts while it looks for the leader keeps its session. A rolled back chunk that lacks only appends is right again once a truncate has removed those.
  A write that meta has only ordered may be lost together with its host and the leader.

## Invariants

`Replica`, the planner, `Volume` and the client's state of a file each have a `check_invariants`. Those of `Volume` and the client run only in a simulation. `Volume` checks after each step. The client has no single step, so it checks at each grant and each wait.
A planted bug switches them off, so that the checks of the histories must find it unaided.

## Not covered

Stores to mappings and their write-backs, full drives and quotas, relayed writes, several volumes, limited credentials, a failing manager, and nodes of the previous release.
