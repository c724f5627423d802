# A load from a mapping gave `SIGBUS` beside a truncate that extended the file

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** On one host, a thread loaded from the file's last page while another extended the file with `ftruncate`. Both stalled for about a second, and the load then failed.

**Found by.** `catena-test races`, in runs that did not repeat a failed load.

**Cause.** Linux 7.3 zeroes the old last page before it applies the larger size, and so waits for that page's read. The read waited for the larger size, and failed when it gave up.

**Fix.** The read goes ahead if the file has only zeros where the kernel is about to put them.

**Test.** `test_a_load_beside_a_truncate_that_extends_the_file_does_not_fail` in `testing/regressions/test_remembered_size.py`.
