# Paths: why the kernel still caches no names, and what was saved without that

**Summary.** Programs that use many small files spend most of their time on paths. The kernel sends `LOOKUP` and
`GETATTR` for every component on every call, because the mount lets it cache neither. We looked again for a safe way to
let it cache them, and found none: a FUSE timeout starts at a moment that the mount does not control, so it can outlast
the lease. Instead we removed two of the three round trips to the metadata service from each removal, and some thread
wake-ups from each open. The aim was to halve the time of four real programs, and **we missed it**: in three runs on a
busy machine, ImageFolder's second epoch fell by a quarter, and the others did not measurably change. A later prototype
that served each request on its caller's core gained too little, and was removed.

## Where the time goes

A log of every request, for files four components deep:

| For each file | FUSE requests | Of those, `LOOKUP` and `GETATTR` | Waits for the network |
|---|---|---|---|
| `cp -r` | 15 | 11 | A commit for the name; the chain's write beside a commit for the size |
| `rm -rf`, after another host has read the tree | 5 | 3 | The directory's attributes; a recall from the other host; a commit |
| Python's `open`, `read` and `close` | 16 | 10 | The read, unless the host's cache has the bytes |
| `import torch`, for each file that it opens | 54 | 48 | The same |

## Why ordinary directories cannot be cached in the kernel

A cache in the kernel must end when its lease does, even if the mount is paused and can invalidate nothing. So it needs a timeout. But a reply carries a
*duration*, and the kernel starts counting when the calling thread next runs. Any delay between the mount's look at the clock and that moment extends the cache.

| Design | How it gives a stale answer |
|---|---|
| A timeout that ends before the lease, and invalidation before a recall is acknowledged | The mount is paused after it has chosen the timeout and before it writes the reply. The lease runs out, and another host renames or calls `chmod`. The reply then starts a fresh timeout, and other threads use it before the mount can invalidate |
| The same, with a signal that cancels a reply that is late | That covers SIGSTOP. It does not cover a caller that gets no processor, or a whole machine that is paused, between the reply and the start of the timeout |
| Cache only directories, and answer `ESTALE` to the next request of a call that may have used stale ones | Some calls make no further request: `stat` of the working directory, `fstat`, `access`, `chdir` |
| Cache names but not attributes, and check the name at each `GETATTR` | The mount cannot tell a path through a moved directory from a call inside it, for which `ESTALE` is wrong. An `O_PATH` open sends nothing |

Cached names have a second problem. Invalidating one takes its directory's lock, which a rename can hold while it waits for that very recall. They would also bypass the
check at each lookup that keeps [a rename from having two winners](rename-races.md).

The windows are short, but a pause may cost time and never an answer. What FUSE lacks is an absolute deadline. Trees that cannot change need none, and could be cached in full.

Checking permissions in the mount would remove every `GETATTR` on a path without any cache. FUSE does not report a caller's groups or capabilities, though, and
`/proc` does not show callers in other PID namespaces.

## What changed

- **A removal's answer returns the directory's lease**, as a create's already did. The kernel's next permission check then needs no call.
- **Meta recalls ahead.** When a directory is being emptied from its oldest entry on, a removal that must recall a name also recalls up to 64 of the next.
  The removals of those files then wait for no other host.
- **The mount watches for the next request** throughout the use of a small file. Before, it did so only along the path.

`testing/measure/real-programs A B --only image-folder import-torch copy-and-remove --scale 0.1`, on labs of three servers, old and new in turn. The machine had a load of 50 to 110,
at which the mount does not watch at all, and the new build also has the host's data cache. Seconds:

| | c411024 | After |
|---|---|---|
| ImageFolder's second epoch | 1.97, 2.08, 2.03 | 1.61, 1.61, 1.49 |
| A second `import torch` | 9.12, 8.59, 7.65 | 9.40, 6.30, 9.06 |
| `cp -r` | 28.3, 10.6, 23.3 | 23.5, 20.3, 16.9 |
| `rm -rf` | 6.50, 7.77, 11.62 | 6.30, 9.66, 4.51 |

The last two are mostly the noise of a shared disk. We have no figure from a quiet machine for the changes to removals alone. `cp -r` still waits for two durable steps in a row for
each file, and `rm -rf` for one.

## What we tried for cheaper requests

One build with switches, on a quiet 32-core VM with the lab on its disk, two rounds. Microseconds for each of 1,500 files of 3 kB; lower is better. Every row has the
two changes to removals. Each of the last four adds to the second. The prototypes were not kept.

| | `cp -r` | Open, read, close | The same in four processes, with 200 µs of work | `stat` | `rm -rf` |
|---|---|---|---|---|---|
| Watch only along paths | 2,983, 2,394 | 942, 810 | 1,446, 1,253 | 274, 216 | 1,013, 693 |
| **Watch throughout** | 2,731, 2,134 | 894, 680 | 1,216, 988 | 291, 196 | 921, 646 |
| Keep the caller's core from halting, with a `SCHED_IDLE` thread | 2,942, 2,164 | 986, 682 | 1,238, 1,024 | 359, 264 | 1,011, 692 |
| One thread serves a lone caller's whole run, and a timer brings help if it blocks | 2,347, 2,156 | 577, 553 | 1,085, 980 | 230, 226 | 655, 643 |
| Spin while waiting for meta | 2,370, 2,366 | 746, 724 | 1,062, 1,030 | 243, 236 | 759, 684 |
| That, and meta's commit thread spins too | 2,448, 2,265 | 719, 737 | 1,146, 981 | 273, 250 | 659, 657 |

The first round seems to have begun in a slow spell of the machine, so trust the second figure of each pair more. We expected the caller's wake-up from a halted core to be
most of a request's cost, and were wrong: keeping the core awake gained nothing. Serving a run on one thread saves a further fifth for a lone reader and nothing for four. It
lets a blocked request delay every other caller by up to 2 ms, so we left it out, and tried it again later.

## A second attempt: serve the caller on its own core

A second `import torch` makes about 22,700 `stat` calls and 2,900 opens, and its process sleeps 108,000 times, which is about once for each
FUSE request. The same import takes 2 s from the local disk. To halve the time on the mount, a request would have to cost about 10 µs, where it costs 30 to 50.
So we tried to remove every wake-up of an idle core from a request (`365e0bb`, removed again):

- While one thread has sent all requests of the last 10 ms, one receiver serves them without calling another. A standby thread replaces that receiver within 1 ms if it holds up a request.
- The receiver moves to the caller's core, and has the policy `SCHED_IDLE` while it writes the reply. The kernel then counts that core as idle, and wakes the caller there.

`testing/measure/real-programs A B` on an otherwise idle 32-core VM, labs of three servers on its disk, in turn. The second column has all changes since `c411024`, and not only this one. Seconds:

| | `c411024` | With the prototype | Ratio of the medians | That ratio [without it](from-the-drives.md#real-programs), on another VM |
|---|---|---|---|---|
| A second `import torch` | 6.70, 6.19, 7.42 | 5.59, 5.31, 6.25 | 0.83 | About 1 |
| ImageFolder's second epoch, 4,000 files | 1.64, 1.66, 1.62 | 1.22, 1.05, 1.21 | 0.74 | 0.52 |
| `cp -r`, 2,000 files | 5.28, 4.55, 4.29 | 4.87, 4.64, 5.88 | 1.07 | 1.12 |
| `rm -rf` | 2.89, 2.38, 2.87 | 1.81, 1.79, 2.21 | 0.63 | 0.78 |

We expected a request to cost two context switches, or about 5 µs. The import's time shows that it still cost about 30, and **we did not find out why**. One suspect is that the mount
takes this path only while a quarter of the cores is idle, and the import starts a thread for each core. On a busy machine a `stat` took 228 and 224 µs with the prototype, and 196 and 62 without.
A gain of a sixth that we could not separate from other changes does not justify changing scheduling policies under a file system, so we removed it.

**One sync fewer for each new file** (`6759791`, removed again). `cp -r` makes meta commit three times for each file: the name, the proposal, and the commit that `RELEASE` sends. The next
file's create can wait behind the third, so we let that commit wait up to 500 µs for the create to join it. On a busy machine a file took 5,281 and 4,050 µs, against 5,476 and 4,077, which
shows no gain. It would also delay a `rename` that follows `close`. We have no figure from a quiet machine, and did not find the commit that made `cp -r` slower.
