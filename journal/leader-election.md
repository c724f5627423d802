# Electing leaders on etcd without etcd's leases

**Summary.** Storage servers serve under 2 s leases from the manager, so a manager failover that takes longer stalls
every read in the cluster. etcd's own election recipe is too slow for that, because its shortest lease is about 2 s at
default settings. Instead, the leader rewrites a key ten times a second, and a standby takes over once it has watched
that key stay unchanged for 800 ms. Time during which the standby could not reach etcd does not count, so an outage of
etcd causes no failover. The two failovers that we timed took 819 and 816 ms. A later entry adds [a handover from a
leader that reaches etcd but not its users](cut-off-leaders.md).

**Problem.** Storage servers serve under 2 s leases from the manager. If its failover takes longer, every read in
the cluster stalls. And etcd's own troubles (an election, a frozen member) must not become a failover: a meta
leader that is replaced has millions of keys to reload.

## Options

| Option | Failover | Why not |
|---|---|---|
| etcd's leases and election recipe | not built; its shortest lease is about 2 s at default settings | Does not fit inside a storage lease |
| The leader keeps rewriting a *renewal key*, and the standby has a plain timeout | not built | After any outage of etcd the timeout has run out, and the standby races a healthy leader |
| **A renewal key; the standby counts only the time for which it saw the key unchanged** | 819 and 816 ms | Chosen. Costs ten small writes a second for each role |

The leader may act for 700 ms from when it *sent* its last successful renewal. The standby takes over after it has seen
the key unchanged for 800 ms, and a gap between two of its reads counts for at most 150 ms. The difference allows clock
rates to differ by a seventh. The rules do no I/O (`store::election`), and the simulator runs them.

**What we got wrong.** The first version kept renewing whether or not etcd answered. The simulator partitioned a leader
in one direction. Its renewals arrived and kept the standby out, but their answers were lost, so neither could act, and
clients stalled for 4.3 and 5.0 s, until the partition healed. Now a leader that has had no answer for 350 ms stops
renewing, and only *reads* from etcd until it gets one.

## Unknown outcomes

A commit that times out may still be applied later. So each batch is conditional on the value of a serial key, which the
batch also advances, and a new leader resets that key. That one comparison rejects both a deposed leader's writes and
duplicates, so every request is safe to repeat. This allows the simplest failure handling: never wait for an error, ask
the next etcd member after 200 ms, and take the first answer. Waiting for errors would not work, since a live member
says nothing for seconds about a request that it forwarded to etcd's dead leader.

## What faults cost

`cargo test -p catena-store -- --nocapture`: etcd 3.4.23, three members on loopback with data in tmpfs, a busy shared
machine, one run. `--heartbeat-interval=50 --election-timeout=400 --pre-vote`.

| Event | The next commit took |
|---|---|
| Each of the three members frozen in turn | 1, 202 and 806 ms |
| A member killed | 670 ms |
| Quorum back after 3.7 s | 2 ms; same term, though a standby was watching |
| The largest batch (4,096 keys, 2 MiB) | 95 ms, which is why it is no larger: renewals wait behind it inside etcd |

## Smaller choices

- `etcd-client` needs `protoc` to build. We use three calls, so we declare their fields with `prost` and call them through
  `tonic`, which also lets us bind a source address and replace a connection that has gone silent.
- Our leaders compact etcd's history every five seconds ([it was each minute](quotas.md#etcds-own-quota)). If we relied
  on etcd's flag for that, an etcd that was started without it would fill up from renewals alone.
- The embedded store has no election: its directory is locked, so a restarted process leads at once.
