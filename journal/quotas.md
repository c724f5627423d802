# Quotas that lose nothing

**Summary.** A client buffers writes for up to five seconds before it tells the metadata service, so a quota that was
checked only then would either discard accepted writes or be overshot by gigabytes. Instead, the metadata service grants
each file's writer space in advance, 64 MiB at a time, and `write` checks that grant before it buffers. In the test, a
volume with 17 MiB left takes exactly 17 MiB, the next `write` fails, and `close` succeeds. The second half of the entry
keeps metadata from filling etcd, which would then refuse even deletions. With etcd limited to 512 MiB, creates were
refused in time, deleting still worked, and etcd's file peaked at 349 MiB.

**Problem.** An owner buffers writes and tells meta only when it commits, up to five seconds later. At 2 GB/s that is 10 GB for each
host. A quota must stop it, and a `write` that has returned should not be lost.

| Option | Verdict |
|---|---|
| Refuse the commit | Not built. Exact, but `close` would throw away all that was written since the last one, and a log's last lines with it |
| Accept the commit, and refuse writes from then on | Not built. Loses nothing, but 128 hosts that write a checkpoint overshoot by a terabyte |
| Give each *client* a share of the free space | Not built. 3,000 idle shares are most of it, and taking them back needs a recall of its own |
| **Give each owned *file* an allowance, which a write checks before it buffers** | Chosen |

The allowance comes with the grant of ownership, so a small file costs no further call, and it ends with that grant, so nothing is ever
recalled. A large file asks once for each 64 MiB. With no quota it never asks. In `tests/files/quotas.rs` a volume with 17 MiB left takes exactly 17 MiB,
the next `write` fails, and `close` succeeds.

Allowances are not durable: that would add a commit to each. A new leader therefore forgets them, but a commit is never refused and
its answer carries the new allowance, so the error is at most five seconds of writes. The same holds for a file that was open when the quota was set.

An unlinked file keeps its room for a second, so that an `open` that raced the unlink can find it. `rm old; cp new .` would have failed for
that second. Not counting unlinked files would let an open one grow without limit. So a refusal is put off for up to 1.5 s after an unlink.

## etcd's own quota

When etcd's database reaches its quota, it refuses every write, those of a delete too, until an operator compacts, defragments and disarms it.
The only guard was a limit of 20 million files, and it missed three things:

- **Not all files are alike.** One may carry 1 MiB of extended attributes, so 8,000 could fill it. Now the tree keeps a running estimate of its own
  size in the log, which may reach a fifth of the quota.
- **The log is larger than the tree.** It was restated at twice the tree's size, with as many new bytes as restated ones in each commit: four times
  at worst, or 8.4 GB for 20 million files. Now it is restated at one and a half times, two to one, which makes three. The price is that
  churn is written three times and not twice. We saw at most 2.7 times.
- **History counts.** Trimmed segments stayed for one to two minutes. They now stay for five to ten seconds, and a compaction starts only when the last has ended.

Estimates can be wrong, and volumes can share a cluster, so the leader also asks etcd four times a second. At three quarters, calls that add
records wait for up to 30 s, in case it is only history, and are then refused.

`testing/measure/measure-volumes full` gives etcd 512 MiB, fills a volume with 60 kB attributes from 16 threads, deletes a twentieth, and then rewrites
attributes for a minute. The status warned, creates were refused at 102 MiB of records, deleting worked, and etcd raised no alarm. But in the first run its file
reached 486 MiB: stopping the clients at three quarters still leaves a rewrite to finish. The check now counts what the rewrite owes, and the file reached 349 MiB.
