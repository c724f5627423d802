# Raising the kernel's size before a reply shows it

**Summary.** [Following](followed-sizes.md) kept a kernel's size from falling behind other hosts' calls that had returned. It left out this host's own appends, writes that a truncate had overtaken,
bytes that were read before their writer returned, and writers that never returned. After two simultaneous appends, a copy lacked the last record in about 40% of tries.
Now one function raises the size before any reply shows that the file is longer, and meta tells followers of growth that nobody has announced. A host that only writes, or only reads finished files, pays nothing.

The code is `mount/src/adapter/sizes/showing.rs`, `RememberedSize::may_miss` and `meta/src/volume/followers.rs`. The options below were judged by reading and by the model. Only the chosen ones were built.

## Which size, and when

| Question | Options | Choice |
|---|---|---|
| To which size is it raised? | The end of the bytes shown; the file's size | The file's size. A read can end inside a record, and a copy would then end there too. |
| Where does a read get that size? | As `stat` does; the published size | The published size, which covers every byte that a read can return. A `stat` recalls range leases, and can cost a silent writer its writes. |
| Which appends raise it? | Those on a host that has had a notice since its last append; all that went to the true end | All, if the host follows. Another host's record can be ordered first and announced later. |
| Which plain writes raise it? | All that end past the size and may lack the inode lock; only after a truncate that may have overtaken one | The second. After `O_TRUNC` no write inside the old size is known to have the lock. Each would be raised without it, and a later asynchronous overwrite at such a size would be [refused](ambiguous-writes.md). |
| How does a truncate know that it overtakes no write? | By the requests' numbers; by a round trip through the kernel's queue | The round trip. A write that waits for a place among the background requests gets its number late. |

## Growth that nobody announces

| Option | Verdict |
|---|---|
| Make the announcement uninterruptible | A killed writer would wait 11 s for a dead follower, and a dead host still announces nothing. |
| Meta starts a round at every change of the size | The writer's own announcement would then wait for a second round. |
| **Meta starts a round for followers that still lack a size after 100 ms** | Chosen. The notice asks for the published size alone, so the previous release's mounts understand it. |

Meta does not know of an owner's buffered growth, so a client also announces in the background for a call that was interrupted.

## Showing a size to other hosts

A size is published before the followers have it. So one host could read a record, and `sendfile` on another [could then end before it](bugs/growth-seen-on-one-host-is-missed-on-another.md), in 13 of 300 tries.

| Option | Verdict |
|---|---|
| Raise the followers' sizes before the write takes effect | An append has no end until it is ordered, and any `stat` or page read lowers a size that is too large. |
| Meta holds back every reply that has the new size | A follower needs such a reply to raise its own size. |
| Every reader of a followed file announces, as a writer does | It costs a request for each lease, although the followers are nearly always current. Read-only hosts cannot announce. |
| **Meta's reply says from which offset followers are behind, and the mount waits before it shows bytes past that** | Chosen. `AwaitFollowers` starts a round at once. One call for each file and host asks. |

A page read holds a locked page, which a follower's raise can be waiting for. So it waits only while nothing wants its lease and its own kernel has no truncate to finish.

## Copies

The kernel cuts a copy to its size before it asks, and takes no longer answer. So a copy that a write has overtaken can only end early, or fail.

| Option | Verdict |
|---|---|
| Refuse every copy of the last chunk if the file has grown | A copy of a busy log would keep failing, and not every program repeats it after `EINTR`. |
| Copy all the bytes, and report the kernel's count | The caller believes the count. |
| **Refuse only if a write has crossed the kernel's size** | Chosen. Only an owner writes across the end, and its commit says already whether it replaced bytes. Growth past the size before a truncate counts too. |

## Keeping the inflated size from appends

| Option | Verdict |
|---|---|
| Only refuse the append | The kernel checks `RLIMIT_FSIZE` first, and sends `SIGXFSZ`. It stays as the last resort. |
| Hold the inode lock if `/proc` shows `O_APPEND` or a limit | It takes a scan of all processes within 1.5 s, and misses `RWF_APPEND`. |
| **Hold it for every file that is open for writing** | Chosen, although calls behind that lock cannot be killed. |

## The checks

The [model](settled-sizes.md#the-model) has lookups, reads and inflation too, and checks that no call has shown more than the kernel's size. It finds the mistakes about lookups, appends, overtaken writes and reads when they are planted,
and it found [one more](bugs/lowering-without-the-lock-could-raise-the-size.md). `testing/regressions/test_random_reads.py` compares every way to read with `pread` on real mounts. Both its seeds fail on release 0.2.0.

## What was wrong on the way

A worker counted a write as in flight until it had been parked and woken again, which can take ten seconds. That only delayed the forgetting of passed sizes before, but would have made most truncates seem to overtake a write.
