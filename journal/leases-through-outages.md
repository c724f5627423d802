# Leases through outages of etcd, the managers and meta

**State.** The part of the chains and the manager is in the product, behind [the shut gate](gates.md) `LeasesThroughOutages`. The hosts' and meta's part, and `catena confirm-off`, are only in commit `900dbf0b`.
There, reads stalled for 2 s when the fleet's manager died, and [thousands of hosts overloaded the referees](overloaded-referees.md).

**Summary.** Reads stopped 2 s after the last manager failed, and 10 s after the last meta server, because both kinds of lease ran out. Now a chain's members prove its version to each other, and
hosts extend their leases through the members of two chains. Neither protocol stores anything, or sends anything while the leaders answer.

## Members: promises

A replica must know that no write can bypass it. No later version can commit unless a replica of the present one takes part, so those replicas can give that assurance (`crates/chain/src/lease.rs`).

The first design had each peer promise to apply *no* later version for a second, and had a restarted process wait a second before it applied any. It was changed on paper, in three ways:

| First design | Its cost | What was built |
|---|---|---|
| Any peer promises when asked | A server that alone has lost the manager is evicted after 3.2 s, not 2.2 s. The simulator shows 3.4 s with `PromiseDespiteGrants` | Only a replica whose own grants are late promises |
| No later version | When a server dies with the manager, the survivors' promises delay its eviction by a second | No version that leaves the asker out, or adds a drive to the write path |
| A restarted replica applies nothing for a second | Every restart holds up its chains' writes | It only does not become the head |

A request carries the whole chain. Otherwise a manager that died between two grants would leave peers at different versions, and one stopped chain stops a job that reads at random.

### Where an ended lease was taken to mean a stopped server

| Place | Finding |
|---|---|
| Eviction, promotion, and a takeover by a member, an heir or an uncompared holder | Safe. The new version takes effect only through a replica that the promises bind |
| Heirs, and the moment until which a leaver was current | Safe. A write under promises passes every member of its version |
| `discard` | Safe. It needs a full chain whose members the manager hears |
| `trust` of a drive that is no holder, and `abandon` | **Unsafe.** They now wait until one holder has stopped, and then for its last promise |
| `restore volume`, which waited 2.5 s for every server to learn of the new era | **Unsafe.** It now needs one holder of each chain to have heard, and that one gives no promise to a member that has not. It waits so before it surveys the chains, and again after it has announced doubts |
| `restore table --without` | The operator says that those servers are gone |

Making those orders wait out the whole hour was rejected, because they are needed in a hurry. The operator says that the servers are off, with `catena confirm-off`. At first a refused connection counted too, but [a firewall can refuse one](bugs/rejected-connection-counts-as-a-stopped-server.md).

## Hosts: extensions

A host cannot tell a dead meta leader from one that it alone has lost. Something that both can reach must decide (`crates/types/src/extension.rs`). Three designs were compared on paper:

| Design | Why not, or why |
|---|---|
| A counter, stored as a fence on one chain | Meta could expire nobody while that chain was down. A fence on a chain with one copy drops its heirs, so any dead reader could cost a `catena trust`. A rollback could undo the counter. A new leader would always wait a whole extension |
| The volume's witnesses | They change only by a commit, so one that died during the outage could not be replaced |
| **The members of two chains, in memory** | The manager replaces dead members as usual. Meta needs any one of six, even with a hung drive. A member knows when its last extension ends, so a dead host costs no extra wait |

The price of storing nothing is two rules: a new member must wait 8.4 s before it answers meta, and a host whose lease has had a gap accepts only the chain versions that it knew before.

One more thing stopped a job with valid leases, which only a real mount showed: **every `open` waited.** The kernel fetches each directory's attributes to check its mode, and a directory's times are leased for one second.
While there is no leader, the mount looks at the caller, and gives an `open` for reading the leased mode. A `stat` of a path still waits, since it may be for the directory itself.

That made some callers unkillable. They used to wait in that first request. Now they reached the lookup of a name that is not leased, and the kernel makes a second caller wait for the first one's lookup, deaf to signals.

| Attempt | Result |
|---|---|
| Let through only a caller whose whole path is leased | Rejected on paper. The mount cannot follow a symbolic link that leads into it from outside, and data sets are often reached so |
| Answer the lookup with `ESTALE`, and hold the repeated call | Rejected on paper. The kernel repeats a call only once, and other races need that |
| Hold a caller whose path has a name that is being looked up | An existing test failed. Callers that were waiting when the leader was given up all went on at once, before any lookup had begun |
| **The same, and callers whose next name is unknown take turns** | Chosen (`crates/mount/src/adapter/searches.rs`) |

**Writers still wait for meta**, at their next commit or when their grant of room runs out. Commit `3c45cc8b` lets an owner go on buffering, with a share of the free space that each poll brings.
That is not in the product: it spends room that no leader has checked, perhaps after the manager has stopped withholding it.

An existing test found a rule that had relied on leases ending. A writer gives the manager 6 s to replace a full member, and the `Unavailable` of an ended lease used to restart that time.
With promises, **overwrites got `ENOSPC` while the manager was frozen**. A head without the manager's own lease now answers `Unavailable` in place of `NoSpace`.

## Checks

| Search | States | Planted bugs that it finds |
|---|--:|--:|
| Promises, with evictions, a join and a restart (three scenes) | 899,000 | 8 |
| Extensions, with restarts of the referees | 1,595,000 | 4 |

The first search let every drive ask for promises, and had not ended after six minutes. A promise can only hold its giver back, so one asker is enough.
The seeds from 9,000,000,000 run the real planner. Meta's rules have two more planted bugs, which `crates/meta/src/volume/tests/extensions.rs` catches.

The seeds found no wrong answer, and two stalls that remain. A chain that is being reordered when the managers fail holds its writes until one returns. And a join that goes live just after an outage
waits up to a second for the promises to end. A first check limited every stall to 300 ms, and failed on the simulated clients' own pauses. It now forbids any refusal instead.

## Ten minutes

Two of etcd's three members, both managers and both meta servers were killed together, 15 s into a run of 630 s, and started again after 600 s. It was one run of a release build, with three servers and two mounts without a cache.
Its four cores were also compiling and running tests.

    catena bench train MOUNT MOUNT --gibps 0.03 --data 256M --shards 4 --size 1M --hosts 2 --loaders 2 --checkpoint-size 0 --append-every 100000 --seconds 630

| Accelerators busy | Reads, all checked | Median read | Longest read | Longest stall of a step |
|--:|--:|--:|--:|--:|
| 97.7% | 18,984 | 4.7 ms | 1.9 s | 1.3 s |

Three quarters of those reads opened their shard first. The job has no checkpoints and no log, because writers wait for meta. The first attempt measured nothing: the outage began during the warm-up, whose last `fsync` waited it out.
`CATENA_OUTAGE_SECONDS=600` makes `testing/regressions/test_control_outages.py` last as long. No cluster of more than one machine has been run through an outage.

## What the existing tests showed

- **Python's `open` still waits**, because its walk fetches the root's times. Files that are open already are read.
- **A silent host now expires only while a referee answers.** A test that froze a cluster's only server, and waited for a dead host's file, hung. Such tests already let meta skip its witnesses, and that meta now gives no tokens.
  In production it could not have committed the expiry without those servers either.
- **Killing meta no longer ends a host's lease.** Four tests relied on that, and now also keep the host from the referees, or wait for its expiry.
