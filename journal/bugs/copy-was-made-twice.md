# `copy_file_range` was made twice, and undid another host's later write

**Status:** partly fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** Another host saw the first bytes of a long copy, overwrote them and synced. The copying host then read its first page of the target. The copy's bytes came back.

**Found by.** Races of mappings against other calls, on a lab.

**Cause.** The mount answered `EOPNOTSUPP` after it had copied, to keep the kernel from discarding stores. The kernel then copied everything again.

**Fix.** A mapping that cannot be written no longer causes that. Nor does a page that the copy has replaced whole, or has not touched: the mount has the stores written back, and the copy succeeds.

**What remains.** A copy that begins or ends inside a page, if a target that is open with `O_RDWR` gets its first page within 128 KiB of there during the copy.
Succeeding would let the kernel [discard stores](kernel-discards-a-store-after-a-copy-or-a-punch.md) to bytes that were never copied.

**Test.** `test_a_copy_is_made_once_although_its_target_gets_a_page` in `testing/regressions/test_calls_beside_mappings.py`. Its case that ends inside the page is expected to fail.
