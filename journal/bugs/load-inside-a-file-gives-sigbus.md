# A load inside a file gives `SIGBUS` while hosts punch and truncate its end

**Status:** open. **Kind:** hang or crash. **Area:** the kernel's cache.

**How it showed.** One host loaded from a mapping, and punched or truncated further on. Another kept truncating the file, never below the loaded byte.
Within half a minute a load gave `SIGBUS`.

**Found by.** Tests of a mount's calls beside other hosts and faults, on a lab.

**Cause.** Probably: while a punch or a truncate holds the inode lock and waits for the last page, that page's read cannot correct the kernel's size, and gives up (`mount/src/adapter/sizes/page_reads.rs`). [An earlier fix](kernel-zeroed-another-hosts-later-write.md) foresaw this for truncates.

**Fix.** None has been built. Answer such a fault, and drop the page afterwards. A truncate should also answer with the size under its kept lease, and not with a larger one that was promised earlier.

**Test.** `test_a_load_inside_a_file_succeeds_while_two_hosts_change_its_end` in `testing/regressions/test_stale_mappings.py` is expected to fail, though not in every run.
