# Leases through outages of etcd, the managers and meta

**Summary.** Reads stopped 2 s after the last manager failed, and 10 s after the last meta server, because both kinds of lease ran out. Now a chain's members prove its version to each other, and
hosts extend their leases through the members of two chains. Neither protocol stores anything, or sends anything while the leaders answer.

**State.** This entry describes commit `3c45cc8b`, where its figures were measured. The part of the chains, the referees and the manager is in the product, behind [the shut gate](gates.md) `LeasesThroughOutages`. The part of hosts, meta and restores is only in that commit. The manager no longer takes [a refused connection](bugs/rejected-connection-counts-as-a-stopped-server.md) for a stopped server.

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
| `restore volume`, which waited 2.5 s for every server to learn of the new era | **Unsafe.** It now needs one holder of each chain to have heard, and that one gives no promise to a member that has not |
| `restore table --without` | The operator says that those servers are gone |

Making those orders wait out the whole hour was rejected, because they are needed in a hurry. A refused connection shows that a process has exited. Otherwise the operator says so, with `catena confirm-off`.

## Hosts: extensions

A host cannot tell a dead meta leader from one that it alone has lost. Something that both can reach must decide (`crates/types/src/extension.rs`). Three designs were compared on paper:

| Design | Why not, or why |
|---|---|
| A counter, stored as a fence on one chain | Meta could expire nobody while that chain was down. A fence on a chain with one copy drops its heirs, so any dead reader could cost a `catena trust`. A rollback could undo the counter. A new leader would always wait a whole extension |
| The volume's witnesses | They change only by a commit, so one that died during the outage could not be replaced |
| **The members of two chains, in memory** | The manager replaces dead members as usual. Meta needs any one of six, even with a hung drive. A member knows when its last extension ends, so a dead host costs no extra wait |

The price of storing nothing is two rules: a new member must wait 8.4 s before it answers meta, and a host whose lease has had a gap accepts only the chain versions that it knew before.

Two more things stopped a job with valid leases. Neither was in the design:

- **The background commit**, every 5 s, ended an owner's right to buffer, so its next write waited for meta. An owner that is still writing now keeps that right.
- **Every `open`** waited, which only a real mount showed. The kernel fetches each directory's attributes to check its mode, and a directory's times are leased for one second.
  While there is no leader, the mount looks at the caller, and gives an `open` the leased mode. A `stat` of a path still waits, since it may be for the directory itself.

A third showed only in the first run of ten minutes: **writers stopped after 41 MiB**, when their grants of room ran out. The guess had been that a grant is always gigabytes, but it is a small part of the free space.
Writing on without a grant would let a full drive drop writes that had returned. So each poll now also brings the host's share of what meta could still promise, which it uses only while no leader answers.

An existing test found a rule that had relied on leases ending. A writer gives the manager 6 s to replace a full member, and the `Unavailable` of an ended lease used to restart that time.
With promises, **overwrites got `ENOSPC` while the manager was frozen**. A head without the manager's own lease now answers `Unavailable` in place of `NoSpace`.

## Checks

| Search | States | Planted bugs that it finds |
|---|--:|--:|
| Promises, with evictions, a join and a restart (three scenes) | 899,000 | 8 |
| Extensions, with restarts of the referees | 1,595,000 | 4 |

The first search let every drive ask for promises, and had not ended after six minutes. A promise can only hold its giver back, so one asker is enough.
The seeds from 9,000,000,000 run the real planner, and the workloads `outage` and `estranged` of the file simulator run the real client and meta.

The seeds found no wrong answer, and two stalls that remain. A chain that is being reordered when the managers fail holds its writes until one returns. And a join that goes live just after an outage
waits up to a second for the promises to end. A first check limited every stall to 300 ms, and failed on the simulated clients' own pauses. It now forbids any refusal instead.

## Ten minutes

`CATENA_OUTAGE_SECONDS=600` on `testing/regressions/test_control_outages.py`, with a debug build and three servers on three shared cores. Three jobs run on one host: through the mount, `catena run` and Python.
Every 0.8 s, each reads 1 MiB and writes 128 KiB. Every byte is checked.

| Down | Steps of each job | Longest step |
|---|--:|--:|
| Two of etcd's three members | 728 to 746 | 1.34 s |
| Both meta servers | 721 to 747 | 1.12 s |

The benchmark's training job has not been run through an outage, nor has any cluster of more than one machine.
