# Chaos, and what it found

**Problem.** The promises are made at the system call, and every other test was written with the code under it in view. The
simulator has no kernel, no meta and no client. So the recorder and the checker were written from the documents, without
reading the system, and their crate depends on the lab alone.

## Choices

| Question | Chosen | Why not the alternative |
|---|---|---|
| How to check linearizability | Every write carries a unique stamp, so a register is checked by sorting (Gibbons and Korach). Sizes and names have one changing thread, so their states are known | A search over orders is exponential in the calls in flight, and a stall puts all of them in flight. The sort agrees with an exhaustive search on 20,000 random histories, in a unit test |
| When an unsynced write may vanish | Only if its own mount was hit, no later sync of that descriptor succeeded, and no other host saw it | Treating every write of a hit mount as uncertain would excuse a woken owner that flushes over newer data |
| How to schedule faults | In episodes, with the cluster whole in between | With a steady stream, nobody knows how many copies are left, or which fault a stall belongs to |
| Who makes the calls | One child process, which logs each call before making it | A call into a frozen mount cannot always be killed |

It can fail: each check has a unit test with a bad history, and on plain tmpfs the recorder caught a torn read in 20 s (18,130 calls).

## What it found

    catena lab chaos DIR --seconds 110 --seed 1                       # and seed 2
    catena lab chaos DIR --seconds 360 --seed 30 --keep-going         # 40 with --overlap 1; 50 with --on meta,mount
    catena lab chaos DIR --seconds 100 --seed 60 --on meta,manager --faults split --overlap 1

These were 2.33 million calls, 202 faults and 12 crashes of everything, with drives on tmpfs and a load average of 40 to 175 on
32 cores. None gave a wrong byte.

| Violation | How it showed | State |
|---|---|---|
| Renaming a directory that another host had just moved gave `ESTALE`. No fault needed: the kernel still had it under its old parent | 4 times, names | Fixed |
| `fstat` gave `ESTALE`, not `EIO`, on a host that had been silent while its open file was replaced and collected | 4 times, checkpoint | Fixed |
| After a restart of everything, a chunk with two bad copies and one good was lost for good | `promises/damage.rs`, 3 runs of 12 | Fixed; 24 restarts of 24 since |
| With the meta leader cut from one storage server, truncates and writes past the end waited up to 5.6 s | 6 of 7 such faults, resize | Fixed by relaying the write; 1.08 s at worst in 5 such faults |

After the first three fixes, seeds 1, 2, 52 (`--on meta,mount`) and 70 (`--on storage`) passed: 774,600 calls and 68 faults.

Longest call under a single fault, over all those runs, apart from that stall:

| Storage server | Meta leader | Manager leader | etcd member | Another mount | Stalled or slow drive | No fault |
|---|---|---|---|---|---|---|
| 2.21 s | 1.55 s | 0.18 s | 0.84 s | 10.50 s | 3.19 s | 0.50 s |

A mount cut from one storage server held up another's read for the whole cut, 15.2 s. It is not dead, so no limit is promised.

## A wrong guess

The test of a host cut from meta first failed with a successful `fsync`, and once hung. The test was at fault: to cut, the lab starts
`nft`, and each start called `close_range` with `CLOSE_RANGE_UNSHARE`, which still copies and closes the first 64 descriptors. Each close is a FUSE flush, so the
writes were durable before the cut. The same steps from another process gave `EIO` three times of three. The lab now starts every
process from one thread, which leaves the descriptor table before any mount is up. The test's assertions are unchanged.
