# The journal

One entry for each decision: the problem, the options that were tried, their figures, and the guesses that were wrong.
A figure is from the code of its day, and comes with its command and its conditions. For how things are now, see
[the architecture](../docs/architecture.md). Older entries use words that have since been replaced: see [older terms](older-terms.md).

## The aim

| | |
|---|---|
| [The job and the target](job-and-target.md) | A lock-step training run on 3,000 hosts, and what followed from it before any code |
| [The baseline, and the peers](baseline.md) | The first commit that ran the main job, and how it, the latest and three other file systems compare |
| [The benchmark](benchmark.md) | Checking every byte without measuring the check, and finding the rate that keeps accelerators busy |
| [The main job from the drives](from-the-drives.md) | The figures in the README: whole reads against the ceiling and MooseFS, training with real loaders, and the aims that are missed |

## Chains

| | |
|---|---|
| [The chain protocol](chain-protocol.md) | Nine places where it departs from the CRAQ paper, and why each is safe |
| [Resync](resync.md) | Copying only the missed bytes, from every survivor, without slowing readers |
| [The manager's leases](manager-leases.md) | Taking a server out of its chains safely, in under three seconds |
| [One machine, four roles](one-machine.md) | A new manager that waited out leases which had all but ended, and how it can know without a shared clock |
| [Rolled-back drives](rolled-back-drives.md) | A snapshot that passes for the real drive, why the survivors of an outage pool what they have, and when one may serve alone |
| [Placement and repair](placement-and-repair.md) | Keeping 30,000 chains whole on a fraction of a core |
| [Leader election](leader-election.md) | A failover that fits inside a storage lease, which etcd's own leases cannot give |
| [Cut-off leaders](cut-off-leaders.md) | A leader that reaches etcd but not its users hands over in under two seconds, on the evidence of those users |
| [The wrong store](wrong-stores.md) | Keeping a manager or meta server that was started on an empty or old store from destroying data |

## Drives

| | |
|---|---|
| [The chunk engine](chunk-engine.md) | Direct writes, cached reads, and a crash at every step |
| [The chunk index](chunk-index.md) | What flipped bits did to two embedded databases, and what we put under one |
| [A queue for each drive](drive-queues.md) | Keeping a hung drive from taking its server's threads, and sharing a busy one among reads, writes and repair |
| [A slow disk](slow-disks.md) | Keeping one drive from setting a checkpoint's pace, and what real disks did to the first design |

## Files

| | |
|---|---|
| [Meta's leases](meta-leases.md) | Caches that are never stale, and the six bugs that a simulation found in them |
| [Meta's log](meta-log.md) | Ten million files kept as a log that cleans itself, so that a standby is always ready |
| [A volume at scale](meta-scale.md) | Ten million files and 3,000 clients on real etcd: a failover that took six seconds, and what an open costs |
| [Quotas](quotas.md) | Refusing a write before it is buffered, and keeping etcd from its own limit |
| [Backups](backup.md) | Restoring old metadata over chunks that have moved on, without a reused number or a false zero |
| [Shared files](shared-files.md) | Growing, appending to and truncating a file that many hosts write |
| [Range leases](range-leases.md) | A checkpoint that many hosts write into one file: buffering in leased holes, and a stripe over every chain |
| [Ordered appends](ordered-appends.md) | Returning before any disk has the record, and surviving the leader that promised it a place |
| [Large appends](large-appends.md) | Writing records of up to 16 MiB straight to the chains, with no hole when an appender dies |
| [Relayed writes](relayed-writes.md) | Why a host that reaches meta but no storage server no longer blocks the others |
| [Small operations](small-operations.md) | Creates, stats and appends: counting the trips, the writes and the wake-ups |
| [Small files](small-files.md) | Making a size durable beside its bytes, and a `stat` that was slow for a second |
| [Paths](path-requests.md) | Why the kernel cannot safely cache names or attributes, the round trips that `rm -r` no longer makes, and why serving a caller on its own core was not kept |
| [The FUSE adapter](fuse-adapter.md) | Why it speaks the protocol itself; its threads, memory and signals |
| [The size that the kernel remembers](remembered-size.md) | A stale `stat` on one kernel, a wrong diagnosis, and a message that is meant to fail |
| [Unmarked appends](unmarked-appends.md) | Finding `RWF_APPEND` in a caller's ring, refusing when that fails, and the one case that FUSE leaves open |
| [Ambiguous writes and truncates](ambiguous-writes.md) | Refusing what may rest on the kernel's stale size without needing `/proc`, why the error is `EINTR`, and a deadlock with `execve` |
| [Permission checks that a race defeated](rename-permissions.md) | Why meta checks sticky directories, and how it copes with groups that FUSE does not report |
| [Two winners of one rename](rename-races.md) | A kernel node for each set of hard links, in place of a look into `/proc` |
| [Moved directories](moved-directories.md) | A rename that gave `ESTALE` with no fault at all |

## Reading

| | |
|---|---|
| [Large reads](large-reads.md) | The main job against the least that a FUSE file system can do; caching one copy and not three |
| [Connections](connections.md) | Control connections and bulk lanes, and what encryption costs |
| [Several interfaces](several-interfaces.md) | Spreading a server's lanes over its network interfaces, and carrying on when one fails |
| [Uncapped links](uncapped-links.md) | Reads and checkpoints against plain TCP on the same machines, and placing a checkpoint's chunks around the slowest server |
| [Hedged reads](hedged-reads.md) | Choosing a replica, and telling a frozen server from an overloaded cluster |
| [File reads](file-reads.md) | Checking the lease after the bytes have come; read-ahead that must be earned |
| [The server's cache](server-cache.md) | Reading around the page cache, lending pages to sockets safely, and admitting by frequency |
| [Hot chunks](hot-chunks.md) | 500 readers of chunks that are being rewritten: the writers starved, and the tail was not to blame |

## Writing

| | |
|---|---|
| [New data](new-data.md) | Caching one copy of a data set as it is loaded, but never a checkpoint beside a running job |
| [Large writes](large-writes.md) | Where a checkpoint's processor time went, and a slow disk that passed for a cut |
| [A checkpoint's cost](checkpoint-cost.md) | One copy and twenty wake-ups fewer, a disk that tires, and several ways not to speed up a 64 KiB write |
| [Write-behind](write-behind.md) | Buffering whole calls, answering before copying, and going around a dead server |
| [Dropped writes](dropped-writes.md) | Keeping a write-back error with the file until a sync has reported it, and why `close` cannot clear it |
| [Page invalidation](page-invalidation.md) | Dropping the kernel's pages wherever a lease ends, in place of five chosen call sites |
| [Mapped stores](mapped-stores.md) | Writing back only the bytes that a mapping changed, and failing where that cannot be known |
| [Mapped reads](mapped-reads.md) | Keeping pages across `open`, a read-ahead window for each file, and why pages are not pushed |
| [What limits small calls and mappings](loader-bottlenecks.md) | A profile: wake-ups and the address-space lock, two small changes that stayed, and those that lost |

## Running it

| | |
|---|---|
| [Credentials](credentials.md) | Renewing them under a training run, and what should happen when nobody did |
| [Limited credentials](limited-credentials.md) | Read-only and per-volume clients, and how a reader could still have stopped every writer |
| [Configuration and mistakes](configuration.md) | One definition of each setting, and a rollback that could have erased every drive |
| [Watching a cluster](monitoring.md) | Metrics that stay few at 3,000 hosts, hot files by name, and a page that cannot hurt the manager |
| [fsck](fsck.md) | Telling damage from a write in flight, without stopping anything or trusting a clock |
| [The install](install.md) | The guide and the runbook, followed on separate machines under load |

## Python

| | |
|---|---|
| [The package](python.md) | Reads for half of the mount's CPU, files without buffers, and Ctrl-C without a second thread |
| [The read proxy](read-proxy.md) | 192,000 loader processes behind one session for each host, and sessions that are kept for mounts |
| [The read proxy's extra copy](proxy-copy.md) | Non-temporal stores halve what the proxy adds to the CPU cost of a large batch; the copy remains |
| [Fork](fork.md) | Resetting a child's state hung in every run, so each child loads the library again |

## How we know

| | |
|---|---|
| [The simulator](simulator.md) | The production protocol under seeded faults and an exhaustive search, with planted bugs to test the checks |
| [Chaos](chaos.md) | Every promise checked at the system call, on real processes, and the four that broke |
| [Races](races.md) | Finding in seconds a bug that chaos met once in twenty million calls; what planted bugs showed of its limits; and two hosts that both won a rename |
| [Fuzzing](fuzzing.md) | Eleven targets on a stable compiler, one generator for every type, and six findings |
| [Separate machines](separate-machines.md) | Power cuts, a lock held twice, long outages, a saturated processor, and a newer kernel that gave a wrong size |
| [The last check](last-check.md) | An independent check of the final code: two wrong answers, both fixed, and a stall of 3.13 s |
| [240 servers and 3,000 clients](scale.md) | What broke at each size: the chain table, and every timeout that took a full link for a dead one |
| [Faulty parts](faulty-parts.md) | One rule for hung drives, bad links and cuts, and why packet loss alone cannot tell a bad link from a full one |
| [Lossy links](lossy-links.md) | Comparing each server's TCP retransmissions with its peers' finds a lossy link that speed does not |
| [Full links](full-links.md) | Keeping leases and neighbours while packets are dropped, and a collapse of our own making |
| [Appends behind a checkpoint](appends-on-full-links.md) | Why no batch of appends finished on saturated links, and their share of every queue |
| [Large writes that stall on a healthy network](lost-segments.md) | Three timers that turned a lost packet into a stall |
| [The lab](lab.md) | Killing, freezing and cutting off real nodes on one machine; fitting the tests on two cores |
| [Separating the product from its harnesses](harnesses.md) | `testing/` and `catena-test`, the lint that keeps them out of the product, and the duplicates that were merged |
| [The processor time of `make test`](test-time.md) | Where it goes, seven optimisation settings, and why only half a minute of three was won |
| [An `EIO` under starvation](eio-under-starvation.md) | Every path by which one failover test can fail, and the one fault that reproduces its error |
| [Bugs found](bugs-found.md) | Those found by review and by tests, each with its cause, its fix and its test |
| [Hostile writers](hostile-writers.md) | Sharing write memory between credentials without demanding a rate, and keeping the index from filling a drive |
| [Media errors](media-errors.md) | Treating `EIO` as a checksum failure, and a mirror for the log that writers do not wait for |
| [Two rolled-back drives](two-rolled-back-drives.md) | Noticing that a chain resumed without its last writes, and what can be restored without the operator |
| [Drives that fill up, die and come back](drive-lifecycle.md) | Restarting one drive in a running server, numbers on the drives, and space held for the log and the index |
| [Range digests](range-digests.md) | A restart that compares digests instead of listing the whole index: 5 s to 0.75 s for a million chunks |
| [The host's cache](host-cache.md) | Sharing fetched bytes under the lease, and reading ahead by the lengths of earlier runs: from 2.1 bytes fetched for each used to 1.05 |
