# A long asynchronous append was stored out of order

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** An `io_submit` of 48 MiB on a descriptor with `O_APPEND` succeeded, but its pieces of 16 MiB were in the file in any order. Other such calls gave `EOPNOTSUPP`. One host was enough.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The kernel sends all the parts of an asynchronous call at once, and threads of the mount serve them side by side. Each was put at the end of the file when its thread got there.

**Fix.** The first part [gathers the others](../split-calls.md), and one thread writes them in order.

**Test.** `test_a_long_asynchronous_append_to_a_shared_file_is_stored_in_order` and `test_each_part_of_a_long_vector_is_found_to_be_an_append` in `testing/regressions/test_inspected_callers.py`,
and `test_a_long_asynchronous_append_is_in_order_even_if_a_part_starts_at_an_old_size` there.
