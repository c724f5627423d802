# A checkpoint's cost: one copy and twenty wake-ups fewer

**Summary.** After [earlier work](large-writes.md), writing a checkpoint still cost 3.4 to 3.9 CPU-seconds per GiB for
all three copies, and the aim was 3.3. Profiling showed no hot function, but 126 context switches for each 4 MiB chunk.
We removed about twenty of them, and the mount now sends a whole new chunk from the buffer in which it arrived, without
copying it. In three alternating runs on a quiet VM with one disk, eight writers went from 3.29-3.61 to 3.03-3.14
CPU-seconds per GiB. Two aims are missed: a freshly started cluster still costs 3.68 to 3.86, and 64 KiB writes reach
30% of the throughput of large ones, not half. Four attempts to speed up those small writes failed, and are recorded
here.

**Problem.** After [two rounds](large-writes.md) a checkpoint still took 3.4 to 3.9 CPU-s for each GiB, and the aim is 3.3. One thread was to write 2 GiB/s, and half of that in
64 KiB calls. Figures are from quiet 32-core AMD EPYC VMs, with `fio --rw=write --end_fsync=1` as in `testing/measure/checkpoints speed one-thread`, and are for the whole machine.

## What changed

Counting context switches by thread and system call (`perf record -e context-switches -c 1 -g`) gave 126 for each chunk. The user-mode profile of those threads is flat, with `malloc`
near the top: each wake-up runs on cold caches, so there was no function to tune, only wake-ups to drop.

| Change | Why |
|---|---|
| A whole new chunk is sent from the buffer that the kernel filled | The mount's own copy was 0.17 CPU-s/GiB. We had ruled this out, for fear that the kernel's copy into colder memory would slow the writer as much |
| A large write is probed after 300 ms, not 100, while its successor answers | It queues for about 200 ms with nothing amiss, and each probe is three messages on each hop. Silence is still reported after 1.3 s |
| Its sender looks around every 40 ms from the start; a drive's window wakes a waiter only when it has room | Wake-ups that found nothing to do |
| A sender leaves the core of the writer that woke it | The kernel puts it there rather than rouse an idle virtual core, and it then has a millisecond of work |

Commits and acknowledgements had meanwhile come to be [handled by the thread that receives them](small-files.md#fewer-hand-overs), which is part of the gain. `2338d52` and the new code in turn, 2 GiB:

| | Before | After |
|---|---|---|
| Eight writers after reads, CPU-s/GiB | 3.29, 3.58, 3.61 | **3.03, 3.14, 3.04** |
| Their GiB/s | 1.51, 1.30, 1.36 | 1.48, 1.35, 1.38 |
| Their context switches for each chunk | 125, 134, 130 | 104, 107, 106 |
| Sixteen writers into a fresh cluster, CPU-s/GiB | 4.09, 4.18, 4.10 | 3.77, 3.86, 3.68 |
| One thread on tmpfs, second file of 1 GiB, 4 MiB calls, GiB/s | 1.52, 2.21, 2.13 | **2.20, 2.33, 2.31** |
| The same in 64 KiB calls | 0.67, 0.62, 0.70 | 0.72, 0.71, 0.69 |

For one thread, dropping the copy alone gave 1.82 and 1.87 GiB/s, and moving the sender as well 2.49 and 2.21, on a busier host. **On a third, slower host the new code made 1.30, 1.72 and 2.03.**

Beside sixteen readers (`testing/measure/checkpoints readers --mib 1024`) a checkpoint made 0.64, 0.60 and 0.57 GiB/s, 122 to 123% of a third of what the bare disk took beside them, and the readers kept 90, 90 and 86%. Two hosts
writing one file (`catena bench checkpoint --one-file --data 512M --seconds 2`, straight after that) made 0.61, 0.19 and 0.56: such writes are not buffered, and we changed nothing for them.

**A fresh cluster misses the aim.** It touches its buffers for the first time, shakes hands for its lanes, and [caches one copy](new-data.md). Where the hypervisor must first find the memory, that
dwarfs the rest: 14 CPU-s/GiB on another VM, 8 of them in first touches.

**The price** of the uncopied chunks is memory. Their buffers are kept for the next checkpoint, so under `testing/measure/checkpoints memory` a mount peaks at 736 MiB and not 622. A 16 MiB call is held until its slowest chunk
is durable, so only new chunks, which can go around a stalled chain, are sent this way.

| Not kept | |
|---|---|
| Twelve senders in place of 32 | 3.12, 2.87 and 2.85 CPU-s/GiB, and 3.90, 3.45 and 3.33 when fresh, at 1.29 to 1.37 GiB/s. But one disk was the limit here; twelve chunks in flight would not keep many drives busy |
| Receiving in steps of 64 KiB, for a smaller cache | No gain that one noisy run could show |
| Only the tail checks the bytes | Not built. It would prove the copies before it, and save 0.2 CPU-s/GiB, but a middle that becomes the tail would commit bytes that nobody had checked |

## The checkpoint at 0.15 GiB/s

It came just after 12 GiB had been written, to us and to two peers. The bare disk, under `fio --rw=write --bs=4m --direct=1 --numjobs=12 --size=2g`, in MiB for each second:

    1063 1757 1840 1985 2016 1983 2079 587 510 381 1253 1894 1829 1627 1662 2019

After 12.4 GiB it falls to about 0.48 GiB/s, here for three seconds, and a third of that is 0.16. So it is the virtual disk, probably its host's cache filling up. Before that point we write 1.3 to 1.5 GiB/s, three times over,
which is twice what those twelve jobs did. Whether our syncs and preallocation prolong the slow spell, we have not measured.

## 64 KiB writes

Each is one FUSE request and two system calls of ours, with no `GETXATTR` and no look at `/proc`. A FUSE server of fifty lines, which only copies the bytes, shows what a request costs (two runs):

| | 4 KiB, µs | 64 KiB, µs |
|---|---|---|
| Six receivers that sleep, as ours do | 35, 35 | 38, 48 |
| One that sleeps | 41, 48 | 95, 101 |
| One that spins | 27, 28 | 55, 56 |
| One that spins, and replies before it copies | 26, 23 | 46, 47 |
| One that moves to the caller's core for each request | 115, 70 | 142, 120 |
| One on the caller's core that replies under `SCHED_IDLE` | 17, 19 | 33, 31 |

Moving is no use by itself: the reply finds that core busy, and wakes the caller on another. Under the idle policy the core counts as free.

Catena's median call takes 48 to 50 µs, much like the first row, but its mean is 82 to 86: beside the chains' own work a tenth of the calls take over 120 µs, and one in a hundred a millisecond. Half the rate of large calls
would need a mean of about 50. **We reach 30%.**

| Tried in Catena, GiB/s | With | Without |
|---|---|---|
| Spinning for the next write, with and without an early reply | 0.46 to 0.53 | 0.57 to 0.67 |
| Threads that move chunks run under `SCHED_IDLE` | 0.62, 0.60 | 0.57 to 0.67 |
| An *escort*: the last row above, for a run of one thread's short writes | 0.59, 0.57, 0.54 | 0.72, 0.71, 0.69 |
| The escort bound to that core while it replies (`4cbe092`), on a slower host | 0.57, 0.56, 0.55 | 0.51, 0.54, 0.58 |

We had guessed that idle cores were pulling the escort away, and binding it only took back the loss. By `/proc/PID/schedstat`, the mount's threads run for 50 to 61 µs for each call and wait 64 to 73 µs to
run (45 to 53 with the escort), on a machine that is mostly idle. The calls just after a chunk has left are the slowest. So the kernel seems to put the chains' threads on the few cores that are awake, the writer's among them.
A host that runs no storage server may do better; we have not measured one.

FUSE over io_uring would also serve a request on its caller's core. It is off unless the whole machine turns it on, and its reply wakes the caller in the same way, so we did not build it.
