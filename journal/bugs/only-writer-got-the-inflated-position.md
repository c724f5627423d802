# A file's only writer got a position past 2^62

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A host had a log open for reading and for appending. Another host appended, and closed the file. After the first host's next append, `tell()` was past 2^62. The bytes were in the right place.

**Found by.** A review of [inflated sizes](../inflated-sizes.md).

**Cause.** An append takes its position from the kernel's size. A host that has inflated that size is not told when the other writers have finished.

**Fix.** A host that has the file open with `O_APPEND` does not inflate the size because the file grows. [That has a cost](appender-that-reads-holds-up-a-log.md).

A fault still inflates the size, so the append must wait at the inode lock until the size is true again. Once the serving process has been silent for 3 s, the supervisor takes that lock,
through the appender's own descriptor in `/proc`. A successor that has yet to learn the sizes counts as silent; at first it did not, and chaos got `EINTR` after a crash. If an earlier append has the lock, that append lowers the size before it is answered. Refusing these appends instead had failed the chaos test's logs.

The mount cannot foresee an append through `RWF_APPEND`, or after `fcntl` has set `O_APPEND`. If such a call comes at an inflated size and would set the position, it fails once with `EINTR` and changes nothing.
The size then stays exact for as long as the descriptor is open. `catena-test races` appends in this way, and so repeats the call once. Keeping every writable descriptor exact would avoid the error, but each host that has a shared checkpoint open with `O_RDWR` would hold up its writers.

**What remains.** An ordinary append can get past the lock in a fault, as one does that waited behind a `chmod`. It is stored in the right place, but its position is past 2^62.
At first it was refused too. After three repairs, chaos still met that `EINTR` some seconds after a mount's crash, while the successor was slow to learn the sizes.

**Test.** None yet for what remains, which only chaos has met. For the rest, `test_a_files_only_writer_has_its_position_after_an_append` in `testing/regressions/test_growing_files.py`, and the four tests after it.
