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
| A pulse key, a plain timeout at the standby | not built | After any outage of etcd the timeout has run out, and the standby races a healthy leader |
| **A pulse key; the standby counts only the silence that it watched** | 819 and 816 ms | Chosen. Costs ten small writes a second for each role |

The leader is valid for 700 ms from when it *asked* to renew. The standby needs 800 ms of unchanged pulse, and a gap
between two looks counts for at most 150 ms. Clocks may differ in rate by a seventh. The rules are pure
(`store::election`), and the simulator runs them.

**What we got wrong.** The first version renewed blindly. The simulator cut a leader off in one direction: its renewals
arrived and kept the standby out, their answers did not, so nobody was valid, and clients stalled 4.3 and 5.0 s, until the
cut healed. Now a leader that has heard nothing for 350 ms only *reads* until it hears again.

## Unknown outcomes

A commit that times out may still be applied later. Each batch is conditional on a serial key that it also advances, and
a claim resets that key. So one comparison fences a deposed leader and disarms duplicates, and every request is safe to
repeat. That allows the simplest failure handling: never wait for an error, ask the next member after 200 ms, and take
the first answer. Waiting for errors would not work, since a live member says nothing for seconds about a request that
it forwarded to a dead leader.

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
- Leaders compact the history every five seconds ([it was each minute](quotas.md#etcds-own-quota)). Left to a flag, an etcd started without it would fill with pulses alone.
- The embedded store has no election: its directory is locked, so a restarted process leads at once.
