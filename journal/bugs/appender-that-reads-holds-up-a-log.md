# A host that both reads and appends to a file holds up its other writers

**Status:** partly fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** Every write that extends the file waits for such a host, as in the previous release. If the host freezes or dies, that takes a lease.

**Found by.** The regression tests.

**Cause.** The host follows the file's size, so that [the position after its appends is right](only-writer-got-the-inflated-position.md).

The kernel has one size for both uses. In Linux 6.12, an append takes its position from it at `fs/fuse/file.c:1733`, and an asynchronous read ends at it at line 3081. Neither sends a request first.

**Fix.** Such a host [no longer waits for the drives or for etcd](../inflated-sizes.md#hosts-that-append-and-read) to learn the size, so the other writers wait only for round trips.

**What remains.** Each round still costs three messages for each such host, and a dead one stops the file for a lease.

- Inflating the size while appends overlap gives positions past 2^62, which are wrong answers.
- The mount could correct the position through a copy of the descriptor, but the caller's own `lseek` can come first.
- A second node for the appending descriptor would not help `O_RDWR`, and brings back [the bugs of aliases](../one-node.md).
- FUSE passthrough takes an append's position from a backing file, which could be on a second connection that is never inflated. That is untried.

**Test.** The case `O_RDWR and O_APPEND` of `test_no_write_to_a_growing_file_waits_for_a_frozen_reader` in `testing/regressions/test_growing_files.py`.
