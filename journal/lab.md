# The lab: real processes, real packet loss, no supervisor

**Summary.** Fault tests need a whole cluster of production processes on one machine, in which any process can be
killed, frozen or partitioned. `catena lab` gives each process its own loopback address, and drops packets with nftables
rules that exist only during a partition. In one run of each fault, the longest call took 2.2 s and every history was
linearizable. Of six bugs that we planted, random histories caught three, targeted tests two, and only
[the simulator](simulator.md) the last. The second half of the entry records how `make test` was kept under 15 minutes
on two cores.

**Problem.** Scripts must be able to kill, freeze and cut off any node, run several labs at once, and clean up after anything,
including their own death. And the thing that is broken must be the production binary with production's settings.

## Cutting

| Option | Why not |
|---|---|
| A proxy in front of each node | It is in every measurement, and cannot be silent: its kernel acknowledges what it drops |
| A switch inside our connections | Test code in the product, and no use for etcd |
| A network namespace for each node | Every lab would need root, also those that never cut, and a bridge is in every measurement |
| **A loopback address for each node, and an nftables table that exists only during a cut** | |

The first three were ruled out by argument, not built. Packets are dropped on input, so the sender gets no error.

etcd has no flag for the source of its calls, and dials its peers from 127.0.0.1. Dropping by address alone would leave a cut member
talking. So each member runs under a group id of its own; an output rule marks its connections by that, and the input rules drop by
the mark, both ways. A connection is marked by the first packet that the member sends on it, so one burst can still reach a member
just after the cut. Seen on three members: with the leader cut, the others had a new one within the 1.5 s that we waited; and one that
was cut `--from` one peer and `--one-way` from the other reported no leader.

## State

There is no supervisor, since a script that kills everything would kill that too. A node is known by its process id, start tick
and boot id, so a reused id is never signalled. Nodes are spawned from a thread with an empty descriptor table
(`close_range` with `UNSHARE`). Close-on-exec would keep them off a caller's pipes just as well, but closing an inherited FUSE
file flushes it, so a test with a file open on a paused mount could not have started a process.

`wait` cannot simply ask whether every chain is whole: just after `kill` the manager still says yes. The answer must hold from before
a fresh heartbeat of every server until 200 ms after. That makes it cost half a second even on a healthy cluster.

## What the chains did on it

`cargo test -p catena --test chains faults`: 6 servers, 2 managers, 3 etcd members; 3 writers and 4 readers on four chunks of one
chain. One run of a development build, on a busy machine. Longest read / longest write, in ms:

| | Head | Middle | Tail | Manager's leader |
|---|---|---|---|---|
| Kill | 29 / 2,182 | 19 / 2,169 | 2,130 / 2,130 | 27 / 27 |
| Pause | 20 / 2,130 | 28 / 2,142 | 17 / 2,162 | 10 / 27 |
| Cut | 23 / 2,171 | 140 / 2,133 | 2,215 / 2,147 | 12 / 27 |

Each episode had 5,000 to 16,000 reads and 700 to 1,400 writes, and every history was linearizable. Reads wait only for the tail, and
only if their chunk was dirty when it went. A manager's failover fits inside a lease, and nobody notices it.

**Can these tests fail?** We switched six of the simulator's deliberate bugs on in the real binary, by a temporary patch, for one run each.

| Bug | Caught by |
|---|---|
| Early acknowledgement; a dirty read with no query | All three histories |
| No duplicate check | One history of three |
| No lease check; eviction within the lease | Both stale-replica tests, and **no** history: a healthy client leaves a dead replica too soon to see it lie |
| Early promotion of a joiner | **Nothing.** The simulator catches it |

So random histories are not enough, which is why the stale-replica tests talk to the deposed server directly.

## Fitting `make test` on two cores

On a Debian 12 with no compiler, Rust, etcd, FUSE or nftables, `.ci/run` passed, but took 29 CPU-minutes: at the limit of 15 minutes on
two cores before any more tests were written. Most of it was compiling. CPU-seconds from cold, one run each, on a busy machine:

| Development profile | `cargo clippy --all-targets` | `cargo test --no-run` |
|---|---|---|
| Dependencies at level 2, which also optimised the procedural macros | 423 | 782 |
| Level 1 but for checksums and ciphers, and no incremental state | 175 | 734 |
| **That, no thin LTO, and level 0 for large crates that hardly run** | 139 | 539 |

Lowering the level alone did little for the tests' build, which was not what we expected. With the last row, every test passed under
`taskset` on two cores in 397 s, one lab at a time, so a cold run should take about 12 minutes. That is a sum, not one measurement.

More tests came, and run one binary after another on two cores they took 722 s, before any compiling. But a
lab mostly waits for a lease to end. `taskset -c A,B make test` in a fresh clone, with the packages installed and the crates
downloaded, one run each, while other cores were busy:

| | Seconds | CPU-seconds |
|---|---|---|
| Compile the unit tests, the lints and the conformance tools while the cluster tests run, at the lowest priority | 935 | 1,290 |
| **That, and two labs at once** | 678 | 1,271 |

We had kept to one lab for fear of false evictions. With two, 17 further runs of the six binaries that start labs all passed. The
cores are now 94% busy, so any new test will add its processor time in full.

With 20,000 more lines, a cold run took 1,019 s. Sampling each process on the two cores showed why: once the compiling had ended,
two labs kept them 10-50% busy. The same command, one run each, with every process of the run at one priority, above the machine's other work
(in the first row only the compiler and the tests had it):

| | Seconds |
|---|---|
| Two labs at once, and the other tests afterwards | 1,019 |
| Four labs, in two lanes, beside a third lane of unit tests; no debugging information, and two code units for each crate | 809 |
| **That, with the conformance tools and the lints beside the unit tests** | 781, and 736 in a second run |

The profile took the first compilation from 458 CPU-seconds to 392. Switching off the dependencies' debug assertions gave nothing (446 and 445, on
a later commit). The cores are about 90% busy again, over half of it compiling. A third of the code of `manager` and `meta`, the slowest crates, is instances of `BTreeMap`.

Four labs on two cores failed one test, before its fault: it expected a third of a file's chunks on a given server, and found one in 900. New chunks go
around a disk that lags, as they should. Stalling that disk gave the same failure, so the test now kills whichever server holds most.

### A third time

At 800 s the cores were full throughout, so only processor time counts: about 650 s of compiling and linting, 86 for the conformance tools, 130 of unit tests and over 500 in labs.
What the labs take cannot be cut without giving their checks fewer calls. CPU-seconds, one run each, on a busy machine:

| Tried | Effect | |
|---|---|---|
| Level 2, `s` or `z` in place of 1 | Compiling takes 752 at 2, 575 at 1 and 551 at `s`. `z` saves 60 more, and its tests lose 57 | `s` |
| Level 0 for the tests' own code | 140 less to compile, but meta's simulation goes from 35 to 183, and the crash tests double | All but five programs |
| Lint each crate as it is compiled, against the dependencies just built | Saves checking them again, about 55 | Kept: `scripts/compile-and-lint`. A lint planted in a library, a test, an example and the binary failed each |
| Let clippy be the compiler | About 40 more | No: it switches off the debug checks of null and unaligned pointers |
| The two conformance tools in one build | 86 to 56 | Kept |
| Huge pages for the compiler | 552 to 528 | Kept |

Old and new side by side on two pairs of cores, with the rest of the machine at a load over 100: **801 s and 724 s** (1,499 and 1,346 CPU-seconds, the same 569 tests). We had aimed at two minutes.
In ten seconds of chaos on two cores the old binary made 37,730 and 35,256 calls, and the new 41,532 and 32,934. Splitting the unit tests once more gained nothing (800 and 726), and was not kept.

**In that last run one fault test failed, and we do not know why.** In `the_meta_leader_dying_or_freezing_causes_no_error_no_stale_answer_and_no_repeat` a write and an append gave `EIO`, as for a host that was
silent past its lease. Its two cores were shared with chaos, and a sampling script on them ran up to five seconds late, and a raised priority elsewhere on the machine was starving the nodes of every lab, so starvation is likely. It is not proven: the test keeps no client's log, and one step took 61 s, which is also how long a call that meta never answers waits. In 35 runs beside chaos
on two cores, with every step of the sessions logged, none lapsed, and the longest renewal took 3.9 s. The test is unchanged.
We then starved the nodes on purpose, to about a 28th, a 55th and a 68th of a busy process's share. That gave the same slow steps (9-14 s, 20-33 s, and over 90 s) with no fault in meta, but no `EIO`.
Meta now logs each lapse, so a next time will tell. We have since [reproduced the two errors](eio-under-starvation.md).

On a Debian 12 from `debootstrap --variant=minbase`, `.ci/run` first failed: without the security updates among its sources, Debian's Rust is too old. `scripts/provide` now adds them for that one
installation. Then it passed, in 406 s on eight cores, installing included.

## Ten times running, and two cores

`.ci/run` passed ten times running at `511f423`, and again at `d247b10`, in 179 to 266 s, on a machine with a load of up to 500. From a fresh checkout on two cores of a quiet VM it passed in 674 s (`cf58ae8`). On two cores of the crowded machine it **failed**, in two ways.

- The test of gifts hung. A drive reads its throttle every 100 ms, so chunks slipped past the stall, and the test then read them from the drive that it had stopped. It now waits for the stall to begin.
- `writes_deletes_and_a_repair_raise_no_alarm` failed. With six copies of it and six spinning processes on two cores, 18 runs of 18 did: `fsck` found no damage, but said that it had not checked everything, as it gave each chain ten seconds.
  With a minute, 1 of 18 still does. The price is that a chain which really is down takes a minute to be reported.
