# Truncating opens

**Summary.** The mount used to truncate a file while it served `open(O_TRUNC)`, and the kernel caught up later. In between, other threads of the
host could write to the file, and the kernel then forgot those writes' size and pages. Mappings showed a file emptied twice, and appends failed. The
mount now lets the kernel send the truncate as a request of its own, under the inode lock. In a race test aimed at this, wrong answers fell from 6 in
3,235 rounds to none in 4,017, and three special cases were deleted. The cost is one more FUSE request for each such `open` of an existing file.

## How we knew

`make test` failed once, when an `O_APPEND` write gave `EOPNOTSUPP`. A trace of the mount's replies showed [a different bug](bugs-found.md), with short page
reads. To check that fix, we narrowed the race test to the calls involved:

    catena-test races DIR --keep-going --seconds 60 --mounts 2 --calls append,overwrite,peek,truncate

It still failed, about once in 500 rounds, and so did the commit before (`8f4d0d8`). In each history that we read, but for the failed appends, one thread was still inside
`open(O_TRUNC)`. Another thread's mapping showed a value that had been written after the truncate, then showed none, and then showed it again. No stored byte was wrong.

The cause is `FUSE_ATOMIC_O_TRUNC`. With that flag, the mount truncates while it serves `OPEN`. The kernel sets its own size to zero and drops the pages
when the reply arrives, and again after it has got the inode lock, which can be after any number of other writes.

## Options

| Option | Result |
|---|---|
| Keep the flag, and allow for the late zeroing | This was the old design. It tracked which descriptors might still be inside `open`, and treated zero as a possible size meanwhile. It had been patched three times, and could do nothing for mappings, whose faults the kernel answers from its own size. 6 wrong answers in 3,235 rounds (four runs; two with the fix for short page reads) |
| **Drop the flag** | The kernel sends `OPEN`, and then `SETATTR` with size 0, as for `truncate` by name. It holds the inode lock from before that request until it has applied the reply. 0 wrong answers in 4,017 rounds (four runs) |

Our wrong guess was that "atomic" made the flag the safe choice. It only saves a request. A local file system also opens first and truncates second.

Dropping it made three things unnecessary: the record of unfinished opens, the record of which descriptor had emptied the file, and a table of running programs.
The mount had needed that table to refuse `open(O_RDONLY | O_TRUNC)` of a running program, which the kernel checks only before its own truncate.

The number of commits at meta is the same. Creating a new file is unchanged, since the kernel does not truncate a file that it has just created.
