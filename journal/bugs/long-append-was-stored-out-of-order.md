# A long asynchronous append was stored out of order

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** An `io_submit` of 48 MiB on a descriptor with `O_APPEND` succeeded, but its pieces of 16 MiB were in the file in any order. Other such calls gave `EOPNOTSUPP`. One host was enough.

**Cause.** The kernel sends all the parts of an asynchronous call at once, and threads of the mount serve them side by side. Each was put at the end of the file when its thread got there.

**Fix.** An append whose offset is no remembered size waits until a long request that ends there has been answered. The mount finds the parts in a visible caller's memory,
by splitting the call as the kernel does. It so learns the call's length too, and [keeps it whole](long-calls-are-split.md) like a synchronous one.

At first a part did not wait if its offset was a remembered size. That is common when two hosts that follow the size append records of equal length, since one's first part ends where the other's second begins.
A visible caller's later part now waits even then. What remains is a hidden caller's, or one from a reused io_uring entry: its request equals the first of a new append, which has nothing to wait for.

**Cost.** A part that waits for 2 s while no other is being written fails, with `EIO`, or with `EOPNOTSUPP` if its caller is hidden. A write at a remembered size that is 8 MiB beyond an earlier one takes one more inspection.

**Test.** `test_a_long_asynchronous_append_to_a_shared_file_is_stored_in_order` and `test_each_part_of_a_long_vector_is_found_to_be_an_append` in `testing/regressions/test_inspected_callers.py`,
and `test_a_long_asynchronous_append_is_in_order_even_if_a_part_starts_at_an_old_size` there, which is expected to fail for a hidden caller.
