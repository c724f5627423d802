# Looking for rare interleavings on purpose

**Summary.** One wrong read survived three reviews, and appeared only once in twenty million calls of fault testing. To
find such bugs quickly we built `races`, a test harness in which several threads make random calls on one tiny file
while a relay delays single network messages. It then searches for a serial order of the calls that explains their
results. It found the known bug after 6.3, 1.9 and 19.4 s with three seeds, and caught 12 of 14 planted bugs, four of
them only after we changed its workload. It also found two new bugs, one of which let two hosts both win the same
`rename`. It is weak on bugs that need a lease to expire, since each expiry takes ten real seconds.

**Problem.** [One wrong read](ordered-appends.md#an-overwrite-that-overtook-an-append) got past three reviews, and showed once in twenty million checked calls. It needed an append, an overwrite and a read
to meet within one message's flight. Chaos could hardly arrange that. Each of its workloads exercises one feature, with few writers to a file, so that a simple rule can judge it; and on loopback a message flies for
microseconds. Shortcuts that are each sound had never been made to meet. We wanted that bug found in seconds, and then whatever else the same tool would find.

## What we built

`catena-test races DIR` plays short *rounds*, two dozen at a time. In each, three to seven threads on mounts and library clients do anything at all to one tiny file and three names. A search then looks for an order
of the calls that keeps to the clock and that one file on one disk would explain. A call is cut in two only where [the contract](../docs/semantics.md#data) cuts it, at a chunk's boundary; three rounds in ten put one inside the file.

| To widen the windows | Verdict |
|---|---|
| Sleeps in the product, behind a flag | They go only where we already suspect something, and the binary under test is no longer the one we ship |
| The simulator | It replays a seed exactly, but the client's file layer is threads and locks, and only its pure parts run there. The bug was not in those |
| `tc netem` | Many kernels lack it, ours among them |
| **A relay in every connection** | Chosen. The lab gets a network namespace, in which one packet filter rule diverts every connection to a process that delays single messages. It can also break a connection and deliver the request late, after its retry |

Each direction between two nodes has its own *weather*, redrawn every 300 ms. Uniform jitter would only slow everything alike; a bug needs one slow link among quick ones. A profiling timer also puts the library hosts' threads to sleep at random instructions.

**The first version missed the bug**, in 50,000 calls. Every round had most kinds of call, and one truncate or punch makes a file owned, where the bug cannot occur. With two to five kinds to a round, and most threads keeping
to one, it took 10 s. Changes that nobody has read yet can be ordered in too many ways. So the search forgets the cells that no later read sees, and drops an order as soon as a cell is not where it will be seen.
It first tries the orders in which only those parts of lost writes survive that were seen. A round that still exceeds the search's limit is counted as undecided: none of 534 rounds without a frail host, and 5 of 1,357 with one. The table below is from before that.

## Does it find bugs?

On commit `8256a29` with the tool added, `catena-test races DIR --mounts 0 --libraries 5 --seed N` found the overtaken append after **6.3, 1.9 and 19.4 s** for seeds 1, 2 and 3: in 28,000 calls on average.
The workload has been widened since, which dilutes it. Six runs of its final form on that commit all failed: four on that bug, after 2, 5, 33 and 46 s, and two first on the bugs below.

Then we planted bugs by hand, one at a time, and ran seed 1 for a minute (90 s with `lapse`) on a crowded machine. Where a row has two results, the miss made us change the workload.

| Planted | Found after |
|---|---|
| A truncated chunk is not trimmed before the file grows | 0.5 s |
| A short read does not confirm the size | 1.2 s |
| A replica serves a dirty chunk without asking the tail | 2.6 s |
| An extending write does not wait for the appends before it | 3.9 s |
| A writer hands no kept appends to a new leader (`--faults meta`) | 5.8 s |
| A read does not check that its lease held | 17 s |
| The head takes a retry for a new write (`--faults reset`) | 28 s |
| A repair drops a closed file's proposed size (`--faults expiry`, five kinds of call) | 59 s |
| A reader joins a fetch that was already out | Missed: no two threads read the same range. Then 0.8 s |
| `stat` takes the owner's answer to an older query | Missed: the owner had finished before anyone looked. With paced threads, 55 s |
| The head ignores fences (`--faults expiry`) | Missed: under contention nobody holds much to lose. With threads that come late, 63 s |
| `stat` trusts a lease that has run out (`--faults expiry`) | Missed likewise. Then 80 s |
| A lookup does the same | **Missed** |
| A dirty read takes the tail's answer to an older query | **Missed.** [The simulator](simulator.md) finds it |

So it is strong where one slow message is enough, and weak on lapses: each takes ten real seconds, and we would not shorten the lease for a test.

## What it found

**Two hosts both won one `rename`.** This came up twice in the first 50,000 calls. The kernel looks up both names, and if they lead to one inode it reports success without asking the file system, as POSIX wants for
hard links. Another host had made that very move between the two lookups. Workers that claim a job by `mv todo/7 taken/7` would both have run it.

| | Verdict |
|---|---|
| Answer the second lookup with `ESTALE`, so that the call starts over | The kernel swallows that error when it revalidates a name, and starts over only once |
| Answer it with `ENOENT` | Wrong for `RENAME_EXCHANGE` |
| Give a file a new node whenever another host has renamed it | Needs nothing from `/proc`, but would part the file from its mappings, and a directory from those who work in it |
| **Show a stand-in node, to a renaming thread that has just been shown that inode under another name** | Chosen. The kernel then sends the rename, and meta decides. `/proc` is read only when a thread meets one inode twice in a row. Hidden processes kept the flaw, so it was [later replaced](rename-races.md) |

The first fix remembered only a thread's last lookup, and a longer run broke it: the kernel asks twice for a name that it had cached, and another host had changed the answer in between.
The second did not know where one call ended and the next began. After `rename("tmp", "d")`, a `rename("d/a", "d/b")` gave `d` itself a stand-in, and the kernel unmounted what was below it.
A review found that; now only the last name of the call's new path gets one.

**An owner read a state that never was.** It fetches a chunk and lays its buffered writes over it, and sends wait for such readers. But a punch goes straight to the chain. So a read could fetch before the punch, and be
overlaid with a write from after it. It now reads the piece again.

With those fixed, at `dd636c0`, on a crowded machine:

| `catena-test races DIR` | Calls | Faults | Rounds | Undecided | Wrong |
|---|---|---|---|---|---|
| `--seconds 420 --seed 21 --faults manager,storage,reset` | 1,138,156 | 198 | 9,963 | 103 | 0 |
| `--seconds 420 --seed 20 --faults expiry,reset,meta --lanes 12` | 371,003 | 82 | 3,197, with lost writes or leases in 119 | 82 | 0 |

## What it did not find

Reviewing the first bug's fix turned up a sibling. A write past the end is in its chunk a moment before meta publishes the size. A reader takes the chunk then; an overwrite lands and returns; a `stat` still
gives the old size; the size is published, and the read returns. The read puts the new write before the overwrite, and the `stat` puts it after. While the last chunk may be overwritten, sizes now wait for the writes that are on their way into it.

That takes four threads, and two slow messages at once. With the fix undone, 1.3 M calls of just those kinds did not produce it, so the argument above and a scenario in meta's tests are all the evidence that we have. The tool does not replace reading.

It makes only synchronous calls, on descriptors without `O_DIRECT`, and maps nothing. It kills no host, and judges neither timestamps nor stalls, short of a hang. Those are left to chaos and to the tests of the mount.

## The Python package

The package walks paths by itself, so it can be wrong where the mount and the library are right, and [it was](rename-races.md). With `--python`, three
interpreters take part as hosts. They skip the calls that the package lacks: links, locks, exchanges, `fallocate`, `fchmod` and extended attributes. Their messages
are delayed like all others, but their connections are not reset. `make test-python` runs 15 seconds of this.
With the package's old shortcut put back, `--calls rename --seed 1 --mounts 0 --libraries 0` finds a wrong answer in 0.4 s.
