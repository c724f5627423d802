# A load inside a file gives `SIGBUS` while hosts punch and truncate its end

**Status:** partly fixed. **Kind:** hang or crash. **Area:** the kernel's cache.

**How it showed.** One host loaded from a mapping, and punched or truncated further on. Another kept truncating the file, never below the loaded byte.
Within half a minute a load gave `SIGBUS`.

**Found by.** Tests of a mount's calls beside other hosts and faults, on a lab.

**Cause.** Probably: while a punch or a truncate holds the inode lock and waits for the last page, that page's read cannot correct the kernel's size, and gives up (`mount/src/adapter/sizes/page_reads.rs`). [An earlier fix](kernel-zeroed-another-hosts-later-write.md) foresaw this for truncates.

**Fix.** A punch raises the size before it is answered, and a truncate answers with the size under its kept lease.
A trace then showed a third cause: Linux 7.3 zeroes the old last page before it applies a truncate's larger size, and so waits for a read that waited for that size. The read goes ahead if the file has only zeros there.

**What remains.** By the code, a truncate that could keep no lease because of other hosts' stores, if the file grows again before it returns.
The read also fails if the size cannot be lowered while a process that has the file open [may be in `sendfile`](sendfile-gives-zeros-beside-a-fault-and-a-punch.md).

**Test.** None shows what remains, because no test has forced that order. `test_a_load_inside_a_file_succeeds_while_two_hosts_change_its_end` in `testing/regressions/test_stale_mappings.py` covers the rest.
