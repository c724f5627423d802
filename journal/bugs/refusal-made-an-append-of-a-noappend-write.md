# A refusal made an append of a repeated `RWF_NOAPPEND` write

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A hidden caller wrote with `RWF_NOAPPEND` at the end of a file that another host had extended, and was refused. The other host appended again. The repeated write succeeded, but its bytes went to the new end. No release has had this.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The mount [raises the remembered size before it refuses](ring-repeats-a-refused-write.md) such a write. Here that made the write's offset a remembered size, where it [cannot be told from an append](noappend-write-is-appended.md).

**Fix.** The size is not raised if the file ends at the write's offset. A write there replaces nothing, so the raise has nothing to protect.

**Test.** `test_a_noappend_write_at_an_old_end_goes_there_or_fails` in `testing/regressions/test_inspected_callers.py`.
