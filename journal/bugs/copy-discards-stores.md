# A copy into part of a page discarded the stores to the rest of it

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** One thread copied 1,000 bytes with `copy_file_range` while another stored to offset 2,000 of a
mapping of the target. `msync` succeeded, and the store was gone.

**Found by.** An independent review of the mount.

**Cause.** After a copy the kernel removes every page that the copy touched, and does not write them back first.

**Fix.** If the target has been mapped, before or during the copy, the mount answers `EOPNOTSUPP`. The kernel then
copies with ordinary writes.

**Cost.** A copy into a file that this host has mapped goes through the page cache in small pieces, which is slower.

**Test.** `test_a_copy_into_part_of_a_page_keeps_the_stores_to_the_rest` in `testing/regressions/test_mapped_stores.py`.
