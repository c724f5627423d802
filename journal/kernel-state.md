# What a successor must know about the kernel

**Summary.** The mount tracks what the kernel has cached (FUSE nodes, sizes, modes and pages), because the kernel acts on that state
without saying so. The kernel keeps it all when the serving process dies, and offers no way to list it. So the mount saves each
change in the recovery table before it replies, and a successor starts from there. That adds 0.2 to 0.5 µs to a lookup, and nothing to a `read`.
With a million files known to the kernel, calls stalled for 1.1 to 1.5 s across a crash or an upgrade on a busy machine, which misses our goal of one second.

## The problem

A successor that started empty would give wrong answers, not only errors. We showed this by leaving out one kind of record at a time, and running the tests in `crates/catena/tests/mount/successors.rs`:

| Left out | What happened |
|---|---|
| Nodes | A descriptor on a file's second FUSE node gave `ESTALE` |
| Files | A mapping never showed another host's write, and a hidden caller's overwrite was refused |
| The drop of inherited pages | A mapping never showed another host's write |
| Exact sizes at a handover | A hidden caller's overwrite was refused |
| Page hashes, or page copies | The write-back failed, and the test's process died |
| The operator's `read_ahead_kb` | The mount's temporary value stayed for good |

The header of `crates/mount/src/adapter/recovery.rs` lists what a successor gets after a crash and after a planned handover.

## Choices

**Sizes are saved, not assumed unknown.** The simplest safe rule after a crash is that the kernel may have any size. Every overwrite would then
need a look at its caller in `/proc`, or be refused once if the caller is hidden, for as long as the kernel keeps the node. We rejected this without building it.
A record holds up to eight ranges of earlier sizes, and merges the rest. A planned handover saves all of them.

**A record covers both outcomes of an unanswered call.** The mount notes a write's new size before it replies. If it dies in between, the write fails
and the kernel keeps the old size. With only the new size saved, the kernel's truncate after a failed asynchronous write would look like an application's.
So while a write, truncate, `fallocate` or copy is unanswered, the record is the union of the states since it began. That costs a second save after the reply.

**No request is served twice.** The first design served a request again and undid its effects if the kernel had the answer already.
That cannot be made right. A second page read would replace the baseline of a page that the kernel got earlier, and the next write-back would overwrite another host's bytes.
The successor [asks the kernel](supervisor.md) whether a request is still waiting instead.

**Lookup counts may be too high, and are swept.** A process can die between counting a lookup and replying, or with a `FORGET` in its hands. Exact counts would need
each request's ID in the node's record, and a `BATCH_FORGET` is too long to be recorded. A count that is too high only leaks a node. So each successor asks the kernel twice,
five seconds apart, whether it has each inherited node, and removes those that it lacks. The question is a `FUSE_NOTIFY_STORE` of no bytes.
`FUSE_NOTIFY_INVAL_INODE` would answer it too, but makes the kernel ignore the attributes in flight, so an access could be judged by an old mode.
A handle whose inode has no node is released.

**Page hashes survive a crash, and page copies only a handover.** With its hash, a dirty page can be written back if nobody else changed it. Saving each copy too would double
the memory that copies take. (Chaos later showed the cost, and [the latest 16 MiB are now saved](crash-testing.md#what-it-found).) Before a handover the mount has the kernel drop the pages of writable files, so it passes on only the copies made since then.

**A full table does not fail a call.** The process goes on, and removes a marker. A successor refuses a table without that marker, so the next crash ends the mount.

## Measurements

On a 32-core virtual machine that was shared with other work, with a load average between 12 and 50.

`cargo test --release -p catena-mount a_million -- --ignored --nocapture` calls the tables directly. In three runs a first lookup took 1.4 to 1.9 µs without
the recovery table and 1.6 to 2.2 µs with it. A repeated lookup took 0.9 to 1.1 µs and 1.2 to 1.3 µs. A million files take 123 MiB of the table.

| Restoring a million files | In that test | Longest `stat` on a real mount |
|---|---|---|
| First version | 2.33 s | |
| No hash map to find replaced records; nodes and files on a thread each | 0.90 to 1.16 s | 1.06 to 1.19 s |
| Each decoded by four threads | 0.71 to 0.88 s | 1.20 to 1.54 s |

The last two versions ran alternately in that test. The last column is from `testing/measure/recovery-table nodes`, whose two runs were minutes apart with every core busy, so it shows no gain.
We expected decoding to dominate. The profile showed the first touches of newly allocated memory instead, which threads can share.

`testing/measure/recovery-table leaks` killed the process 100 times under creates, opens and removals. With all files removed, 5 nodes and 2 handles were left, as no process
had lived long enough to sweep. After the sweep there were none, and the table was 2 MiB.

## Races

`catena-test races --faults crash,upgrade` kills one mount's process about twice a second, and upgrades the other mounts. The crashing mount may fail only calls that change something,
and such a change may take effect only before its call returns. It keeps its locks. An upgraded mount may fail nothing.
Four runs, one of them with broken connections and meta failovers too, made 583,000 calls across 320 faults and found no wrong answer. In about 3% of the rounds there were too many orders to search.

Our first check also forbade every failed read, and found four in 20 s. They were by design: a descriptor that was open when the file's unsynced writes were lost cannot be read.
The check now allows a failed read only after the same host has written the file.

Races did not notice when we removed the union of sizes (44,294 calls, 62 crashes), because the gap between a save and its reply lasts microseconds. A unit test covers that case.

## What is left

A restarted process drops the inherited pages only once it has reached the cluster. If the process crashes while its host is cut off, mapped pages stay stale until the host reconnects.
