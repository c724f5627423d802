# A store past the end of a file survived its growth

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A host mapped a file, and stored to the last page, past the end of the file. Another host had renamed the file or changed its mode, and the first host extended it through a descriptor that it had opened since.
Other hosts then read those bytes where the file should have zeros. No store inside the file was lost. On a busy machine it showed in 16 runs of 146.

**Found by.** CI.

**Cause.** It needed no alias and no race. A write that began past the last page did not drop that page, so its write-back came after the kernel's size had grown, and included the stores past the old end.
A concurrent `fstat`, which raised the size, did the same to other kinds of growth through an alias.

**Fix.** A write or `fallocate` that extends a file first drops the last page, whose write-back the kernel then crops. A truncate cannot wait for that, so the kernel zeroes the bytes, and no `stat` raises the size meanwhile.

**Test.** `test_a_store_past_the_end_is_gone_after_growth` in `testing/regressions/test_remembered_size.py`, and `test_a_synced_store_survives_after_its_host_has_extended_the_file_through_an_alias` in `test_aliases.py`.
