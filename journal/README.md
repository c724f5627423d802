# The journal

The journal records why Catena is built as it is. Each entry covers one decision: the problem, the options, their
measurements, and our wrong guesses. Each opens with a summary that can be read alone.

An entry describes the code of its day, and its summary says if a later entry has replaced the design. Figures come from
different machines, so compare them only within one table. For the system as it is now, read
[the architecture](../docs/architecture.md).

[Bugs](bugs/README.md) has one entry for each bug, fixed or open.

[Terms](../crates/TERMS.md) defines the project's terms, and [older terms](older-terms.md) translates the words
that earlier entries use. These recur everywhere:

- A *chunk* is up to 4 MiB of a file, and a *chain* is the ordered list of drives, usually three, that store it.
- The *manager* decides which drives are in each chain, and *meta* is the metadata service.
- The *main job* is the training benchmark, `catena bench train`. A *lab* is a whole cluster on one machine.
- A *quiet* machine ran nothing else, and a *busy* one was shared with other work.
- `70d43de` is the first commit that ran the main job, and `c411024` is a later one against which many entries compare.

## Where to start

1. [The job and the target](job-and-target.md): what Catena is for.
2. [The chain protocol](chain-protocol.md): how data is replicated.
3. [The manager's leases](manager-leases.md): how a failed server is removed without a stale read.
4. [Meta's leases](meta-leases.md): how clients cache without a stale answer.
5. [The server's cache](server-cache.md): how a read gets from the drive to the network.
6. [A slow disk](slow-disks.md): how a checkpoint avoids a slow drive.
7. [Rolled-back drives](rolled-back-drives.md): what happens after a power cut, and where the guarantees end.
8. [The simulator](simulator.md) and [chaos](chaos.md): how we check all of this.
9. [The main job from the drives](from-the-drives.md): how fast it is, and which aims it misses.

## Goals and results

| Entry | Subject |
|---|---|
| [The job and the target](job-and-target.md) | The training run that Catena is designed for, and the design that follows from it |
| [The benchmark](benchmark.md) | How the benchmark verifies every byte and imitates real data loaders |
| [The baseline and the peers](baseline.md) | Reads from memory, checkpoints and small files, against MooseFS, GlusterFS and CephFS |
| [The main job from the drives](from-the-drives.md) | Read and training throughput when the data does not fit in the caches |
| [240 servers and 3,000 clients](scale.md) | What broke on the way to the target size, and the throughput there |
| [Where the time goes](where-the-time-goes.md) | Each phase of the main job on separate machines, beside its limit, with its tail and what it waited for |
| [The time at full size](time-at-full-size.md) | The same with 3,000 mounts, for 0.4.0 and 0.5.0, and what breaks first |
| [A checkpoint's tail](checkpoint-tail.md) | What the last of 3,000 ranks wait for, and when a second copy helps |
| [Uncapped links](uncapped-links.md) | Reads and checkpoints on separate machines, compared with plain TCP |

## Replication and repair

| Entry | Subject |
|---|---|
| [The chain protocol](chain-protocol.md) | Nine departures from the CRAQ paper, and why each is safe |
| [Why a write takes three steps](write-steps.md) | What a storage server does before, under and after a replica's lock |
| [Placement and repair](placement-and-repair.md) | How the manager places and repairs 30,000 chains on a fraction of a core |
| [Resync](resync.md) | How a returning replica copies only what it missed, without slowing readers |
| [Range digests](range-digests.md) | How a restarted replica finds what it missed without reading its whole index |
| [Rolled-back drives](rolled-back-drives.md) | Surviving a drive that lost its last writes, and when one replica may serve alone |
| [Two rolled-back drives](two-rolled-back-drives.md) | Detecting that two replicas lost the same writes, and recovering them from the third |
| [Destroying copies](destroying-copies.md) | When a copy may be discarded, overwritten or reformatted |
| [Data in doubt](data-in-doubt.md) | Giving an error for the bytes that a trusted copy or a restore may have wrong, and only for those |
| [Verdicts and chain versions](verdicts-and-chain-versions.md) | Why a read that races the end of a doubt gives no old bytes |
| [Prevailing joiners](prevailing-joiners.md) | A returning copy refuses the writes that it has fenced |
| [Syncs in doubt](syncs-in-doubt.md) | Failing the sync of a file whose chain has lost its writes |

## Leaders and failover

| Entry | Subject |
|---|---|
| [The manager's leases](manager-leases.md) | Removing a failed server from its chains safely, in under three seconds |
| [Leader election](leader-election.md) | A failover in under a second, which etcd's own leases cannot give |
| [One machine, four roles](one-machine.md) | Shortening the stall when a leader and a storage server die together |
| [Partitioned leaders](cut-off-leaders.md) | Replacing a leader that reaches etcd but not the nodes that need it |
| [The wrong store](wrong-stores.md) | Keeping a server that starts on an empty or old etcd from destroying data |
| [Named witnesses](named-witnesses.md) | Which drives a meta server must hear before it trusts an etcd that may have restarted |

## Drives

| Entry | Subject |
|---|---|
| [The chunk engine](chunk-engine.md) | Why writes use direct I/O, and how crash recovery is tested |
| [The chunk index](chunk-index.md) | Why the embedded database has our own checksums beneath it and our own log before it |
| [A queue for each drive](drive-queues.md) | Containing a hung drive, and sharing a busy one among reads, writes and repair |
| [Lent writes and cut-through](lent-writes.md) | Sending a write without copying it, and forwarding it as it arrives |
| [When all hosts read one file](crowds.md) | Filling every link during the restore of a checkpoint |
| [A server at the start of a burst](server-bursts.md) | What writes wait for before they reach the drive |
| [Reads beside a checkpoint](reads-beside-a-checkpoint.md) | Where they wait, and a window on writes that shortens the slowest ones |
| [Large layouts](large-layouts.md) | Merging two layouts of many runs in one pass |
| [A slow disk](slow-disks.md) | Keeping one slow drive from slowing a whole checkpoint |
| [Media errors](media-errors.md) | Repairing unreadable sectors, in file data and in a drive's log |
| [One check for each block](one-check.md) | A 64-bit hash from writer to reader, and how old chunks get it |
| [A corrupt unfinished write](damaged-orphans.md) | Why it waits for every drive that may hold it |
| [An index without room](full-index.md) | Opening and fencing on a full file system, and preallocating little |
| [Drives that fill up, die and come back](drive-lifecycle.md) | Handling a full, failed or missing drive without restarting its server |

## The network

| Entry | Subject |
|---|---|
| [Connections](connections.md) | Separate connections for small calls and for bulk data, and what encryption costs |
| [The wire encoding](wire-encoding.md) | Letting each release talk to the one before it, and testing that against a recording |
| [Several interfaces](several-interfaces.md) | Using all of a server's network interfaces, and surviving the loss of an extra one |
| [Full links](full-links.md) | Keeping packet loss on saturated links from evicting healthy servers |
| [Faulty parts](faulty-parts.md) | One rule for detecting and replacing hung drives, lossy links and partitioned servers |
| [Lossy links](lossy-links.md) | Telling a lossy link from a saturated one by its share of TCP retransmissions |
| [Large writes that stall](lost-segments.md) | Three timeouts that turned one lost packet into a long stall |
| [Relayed writes](relayed-writes.md) | Keeping a host that reaches no storage server from blocking other hosts |

## Metadata and small files

| Entry | Subject |
|---|---|
| [Meta's leases](meta-leases.md) | How clients cache metadata that is never stale, and six bugs that a simulation found |
| [Meta's log](meta-log.md) | Storing a volume in etcd as a log, so that a standby is always ready |
| [The supervisor](supervisor.md) | Keeping a mount alive when its process dies or is upgraded, and answering the requests that were in flight |
| [What a successor must know about the kernel](kernel-state.md) | Keeping FUSE nodes, cached sizes and mapped pages right when the serving process is replaced |
| [Taking over a dead process's session](takeovers.md) | Keeping a restarted mount's files and locks, and reporting the writes that died |
| [A volume at scale](meta-scale.md) | Failover time and opens a second with ten million files and 3,000 clients |
| [Small operations](small-operations.md) | Faster creates and `stat` calls, through fewer round trips, syncs and wake-ups |
| [Small files](small-files.md) | Creating a small file in two durable steps instead of three |
| [Paths](path-requests.md) | Why the kernel may not cache names or attributes, and what we saved without that |
| [3,000 ranks in one directory](checkpoint-directories.md) | What a checkpoint's names, listings and locks cost meta, and how we cut that |
| [Room](room.md) | Refusing a write on a full cluster before it is buffered |
| [Quotas](quotas.md) | Enforcing a quota without discarding buffered writes, and keeping etcd from filling |
| [Checksums for stored metadata](store-checksums.md) | Noticing a damaged member of etcd, and reading around it |
| [Silent hosts](silent-hosts.md) | Keeping a silent host's deleted files, and letting an operator declare it dead |

## Snapshots

| Entry | Subject |
|---|---|
| [Snapshots in meta](snapshots-in-meta.md) | Freezing a tree of a million files at one instant, without copying it or stalling the volume |
| [Copy on write](copy-on-write.md) | What an overwrite costs after a snapshot, when a chunk is freed, and what erasure coding would need |
| [Caching snapshots on the hosts](snapshot-caching.md) | What the kernel keeps of a snapshot, and opens that do not reach meta |
| [Snapshot commands and schedules](snapshot-commands.md) | Taking and restoring snapshots without credentials, retention, and what a million files and 100 snapshots cost |
| [Checking snapshots from outside](snapshot-chaos.md) | How chaos proves that a snapshot is one moment of its tree, and the planted bugs that it catches |
| [Snapshots beside a lost writer](incomplete-snapshots.md) | Naming the files that a snapshot does not hold in full |

## Reading

| Entry | Subject |
|---|---|
| [Large reads](large-reads.md) | Throughput from memory, and why each chunk is cached on only one replica |
| [The server's cache](server-cache.md) | Sending from the drive without copying, and caching only what is read often |
| [The host's cache](host-cache.md) | One cache for all of a host's processes, with read-ahead that learns how far to go |
| [What limits small calls and mappings](loader-bottlenecks.md) | A profile of the two slow access patterns, and the changes that we tried |
| [File reads](file-reads.md) | How a read stays current without blocking writers |
| [Hedged reads](hedged-reads.md) | Choosing a replica, and when to ask a second one |
| [Hot chunks](hot-chunks.md) | Keeping 500 readers of the same chunks from starving their writers |
| [New data](new-data.md) | Caching a data set as it is loaded, without letting a checkpoint evict it |

## Writing checkpoints

| Entry | Subject |
|---|---|
| [Write-behind](write-behind.md) | Buffering writes so that no reader sees half of one |
| [Large writes](large-writes.md) | Halving a checkpoint's CPU cost, and a stalled disk that looked like a partition |
| [A checkpoint's cost](checkpoint-cost.md) | Further CPU savings, and failed attempts to speed up 64 KiB writes |
| [Dropped writes](dropped-writes.md) | Making sure that the next sync reports lost buffered writes |
| [Padded chunks](padded-chunks.md) | Keeping a preallocated chunk's room after a small write |
| [Unpromised room](unpromised-room.md) | Keeping the margin and hedged writes out of promised space |
| [Withheld room](withheld-room.md) | Keeping a failed leader's promises without storing them |

## Files that many hosts write

| Entry | Subject |
|---|---|
| [Shared files](shared-files.md) | Growing and truncating a shared file without exposing part of a write |
| [Range leases](range-leases.md) | Letting many hosts buffer their slices of one checkpoint file |
| [Ordered appends](ordered-appends.md) | Appends that return before they reach a disk, yet survive a leader's death |
| [Large appends](large-appends.md) | Sending large records straight to storage, with no hole if an appender dies |
| [Appends behind a checkpoint](appends-on-full-links.md) | Keeping appends moving while a checkpoint saturates every link |
| [Long writes beside appends](long-writes.md) | Keeping an append from landing between the steps of a write |
| [What limits shared appends](shared-append-limits.md) | Where the time goes when another host reads or writes a log |
| [Tailed logs](tailed-logs.md) | One call and one commit for an append that hundreds of readers follow, and why a lone writer still waits for them |
| [Dead appenders](dead-appenders.md) | Fencing one chain, and not all, when a log's writer dies |
| [Logs that go on](logs-that-go-on.md) | Appending to a log after it has lost appends |
| [Fair locks](fair-locks.md) | Keeping shared locks from starving an exclusive one, without a new deadlock |
| [Lost locks](lost-locks.md) | Fencing a lock's former holder, and saving the stores that an unlock publishes |

## FUSE and the kernel

| Entry | Subject |
|---|---|
| [The FUSE adapter](fuse-adapter.md) | Why we implement the protocol ourselves, and how it handles threads, memory and signals |
| [The size that the kernel remembers](remembered-size.md) | A stale `stat` on Linux 7.3, and a `chmod` that another host ignored |
| [Unmarked appends](unmarked-appends.md) | The first defence against `RWF_APPEND` overwriting other hosts' records |
| [Ambiguous writes and truncates](ambiguous-writes.md) | Its replacement, which also works in containers |
| [The outcome of a split call](split-outcomes.md) | Where a part of a call may be written, and what its failure does to the other parts |
| [Split calls](split-calls.md) | Keeping chunks atomic and appends whole when the kernel splits a call |
| [Truncating opens](truncating-opens.md) | Why the kernel, and not the mount, truncates for `O_TRUNC` |
| [Moved directories](moved-directories.md) | Avoiding `ESTALE` after another host moves a directory |
| [Two winners of one rename](rename-races.md) | Making sure that only one host wins a contested rename |
| [One node for each file](one-node.md) | Deciding renames and applying modes without a second inode in the kernel |
| [One kind of mount](one-kind-of-mount.md) | Refusing confined mounts and hidden callers, and buffering nothing without `syncfs` |
| [Permission checks that a race defeated](rename-permissions.md) | Why meta, and not only the kernel, checks sticky directories |
| [Inflating sizes from the supervisor](inflating-from-the-supervisor.md) | Preventing a false end of file while the serving process is frozen |
| [Seen sizes](seen-sizes.md) | Keeping the kernel's size in step with truncates, and with what calls have seen |
| [Cut reads](cut-reads.md) | Refusing an asynchronous read that the kernel has shortened to an old size |
| [`syncfs` through the loop device](syncfs-through-the-loop-device.md) | Making `syncfs` wait for buffered writes before Linux 6.18 |
| [Late parts](late-parts.md) | Keeping a split call whole when one of its parts comes late |

## Memory-mapped files

| Entry | Subject |
|---|---|
| [Page invalidation](page-invalidation.md) | When a mapping's pages are dropped, so that it sees other hosts' writes |
| [The lease for pages](leased-pages.md) | Why another host's write waits until a mapping's pages have been dropped, and what that costs |
| [Following a file's size](followed-sizes.md) | Why a write that extends a file waits for the hosts that read it, and what that costs |
| [Controlling the kernel's size](settled-sizes.md) | Settles and voided replies, in place of a model of every size that the kernel might have |
| [The cost of the fixes](cost-of-the-fixes.md) | The training job before and after the bug fixes |
| [Measuring the work since 0.3.0](measuring-0-4.md) | Every run of the training job and the full fleet, and the older results |
| [Mapped reads](mapped-reads.md) | Keeping pages across `open`, and fitting read-ahead to each file |
| [Shown sizes](shown-sizes.md) | Raising the kernel's size before any reply shows that the file is longer |
| [Stores across hosts](stores-across-hosts.md) | Why a file's age cannot change an answer: locks carry stores, and meta says which were overtaken |
| [Running programs](running-programs.md) | `ETXTBSY` across hosts, at no cost to other opens |
| [Mapped stores](mapped-stores.md) | Letting two hosts write different bytes of one page |
| [The order of a mount's waits](order-of-waits.md) | What a call may hold while it waits for a lease |
| [Pausing the processes that map a file](paused-mappers.md) | Stopping programs while the kernel has pages that they must not use |

## Python

| Entry | Subject |
|---|---|
| [The package](python.md) | Reading without a mount, for less CPU and with the same consistency |
| [Fork](fork.md) | Why a forked child loads a second copy of the library |
| [The read proxy](read-proxy.md) | Serving 192,000 loader processes with one session for each host |
| [The read proxy's extra copy](proxy-copy.md) | Halving the CPU cost that the proxy adds to a large read |

## Security

| Entry | Subject |
|---|---|
| [Credentials](credentials.md) | Renewing certificates without a restart, and what happens when they expire |
| [Limited credentials](limited-credentials.md) | Read-only and per-volume clients, and the attacks that they could still try |
| [Hostile writers](hostile-writers.md) | Keeping one volume's client from exhausting a server's memory or disk |

## Operating a cluster

| Entry | Subject |
|---|---|
| [Configuration](configuration.md) | One definition of each setting, and bugs found by listing an operator's mistakes |
| [The install](install.md) | Running the installation guide and the runbook as written, under load |
| [Conditions](conditions.md) | One list of what is wrong, for the status, the doctor and the alerts |
| [Monitoring](monitoring.md) | Metrics and a status page that scale to 3,000 hosts |
| [fsck](fsck.md) | Checking a live cluster without false alarms |
| [Backups](backup.md) | Restoring old metadata safely when the file data has changed since |
| [Format levels](format-levels.md) | Upgrading a cluster node by node under load, rolling back, and finalising |
| [The oldest release](oldest-release.md) | Why a mount that is older than 0.3.0 is not taken over |

## Testing

| Entry | Subject |
|---|---|
| [The simulator](simulator.md) | The production protocol under simulated faults that a seed replays |
| [The lab](lab.md) | A cluster on one machine whose processes can be killed, frozen and partitioned |
| [Chaos](chaos.md) | Checking every promise at the system call while faults are injected |
| [Crashing mounts under chaos](crash-testing.md) | Which errors the crash of a serving process may excuse, and what the runs found |
| [Races](races.md) | Finding rare interleavings in seconds, by delaying single messages |
| [Fuzzing](fuzzing.md) | Feeding malformed messages and stored records to each component |
| [Separate machines](separate-machines.md) | Power cuts, long outages, overloaded processors and another kernel |
| [The last check](last-check.md) | An independent test of the promises, which found two wrong answers |
| [Unreleased work](unreleased-work.md) | The commit that holds the features and speed work which were set aside |
| [The outside check](outside-checks.md) | Its totals and breaches while the bugs were being fixed |
| [The outside check of 0.4.0](outside-checks-of-0-4.md) | Two runs found one new bug, a free lock that was refused, and no stale read or lost synced write. |
| [The outside check of 0.5.0](outside-check-of-0-5.md) | Its totals and breaches, the older reproductions, and the packages |
| [An `EIO` under starvation](eio-under-starvation.md) | Tracing a test that failed once to its likely cause |
| [The test harnesses](harnesses.md) | Keeping test tools out of the production binary |
| [The test pool](test-pool.md) | Building first, and giving each test cores of its own |
| [Starting 3,000 clients](fleet-start.md) | Four loops in which overload made more load |
| [The processor time of `make test`](test-time.md) | Where the time goes, and which compiler settings reduce it |
| [Subdirectories, containers and the package](containers-and-package.md) | Mounting a directory by its inode, and what installing a package may restart |
| [Bugs found](bugs-found.md) | Each bug with its cause, its fix and its regression test |
| [Steady CI](steady-ci.md) | Repeatable seeds, listed skips, and upgrades from the previous release |

## Work that is not in use yet

These entries describe the commits `3c45cc8b` and `900dbf0b`, which were never released. Each says under **State** which parts are in the product, and which are behind a shut gate or were left out.

| Entry | Subject |
|---|---|
| [Gates](gates.md) | How that work is being brought in, a feature at a time |
| [Leases through outages](leases-through-outages.md) | Reading on while etcd, the managers and meta are down |
| [Settled files](settled-files.md) | Reading older files after a power cut, while their chains are unproven |
| [Short appends](short-appends.md) | Writing fewer bytes to the drive for a small synced append |
| [One request for each drive](requests-for-each-drive.md) | Deleting and fencing many chunks in one request |
| [Small changes](small-changes.md) | Fewer commits for each file of `tar`, `rsync` and `cp` |
| [Leaner reads](leaner-reads.md) | The storage servers' processor time for each GiB |
| [Poor links](poor-links.md) | Going around a faulty link among saturated ones |
| [Names, interfaces and reboots](real-networks.md) | What real clusters meet and labs hide |
| [Four times the fleet](four-times-the-fleet.md) | The manager and meta with 1,000 servers and 12,500 clients |
| [Reads through a preloaded library](preloaded-reads.md) | Reading without a round trip through FUSE |
| [Reads that stop at the memory's bandwidth](memory-crossings.md) | Counting each byte's crossings of the memory bus, and saving two of ten |
| [A safe library](safe-library.md) | Why `catena run` serves `pread`, and neither `read` nor page faults |
| [Twins](twins.md) | Keeping pages across `mmap`, and what did not speed up mapped samples and small calls |
| [Overloaded referees](overloaded-referees.md) | Thousands of hosts that ask six servers to extend their leases |
| [FUSE over io_uring](io-uring.md) | A transport that gained nothing in the training job |
