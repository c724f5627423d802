# A false end of file after a `pwrite` or a punch beside another host's write

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Another host's write had extended a file, and had not returned. This host zeroed or overwrote part of the new bytes, and that call returned.
An asynchronous read then reported the end of the file inside the other host's write. The file's final contents proved that the write had come first.
It needed no fault. On a busy machine the kernel's size was too small after 10 of 922 such calls of `ZERO_RANGE`, and after 1 of 189 `pwrite`s.
After a punch, the read could be on any host that had the file open.

**Found by.** The outside check of the promises, with seed 77213. The case of a third host was found by reading the code.

**Cause.** A change raised its own kernel's size only to its own end, and the notice of the other host's growth was still on its way. A punch did not wait for the other followers at all.

**Fix.** [A change shows the whole size that it met](../seen-sizes.md). A write, a copy or a zeroing raises its own kernel's size to the published size before it returns, and a large write is not answered early if that is needed.
A punch announces the size, as a write does.

**Cost.** The mount raises the size only if its host follows the file and its kernel is behind. A punch of a followed file makes one more request to meta, once for each lease.

**Test.** `test_after_part_of_a_write_has_been_zeroed_its_rest_can_be_read` and `test_after_part_of_a_record_has_been_replaced_its_rest_can_be_read` in `testing/regressions/test_seen_sizes.py`.
No test forces the race for a write that is answered early. `the_model_finds_each_planted_bug` in `crates/mount/src/kernel/size_model.rs` covers the rule that both paths use.
