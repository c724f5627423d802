# Python: every read to the end of a file asked the kernel for the process's mappings

**Status:** fixed. **Kind:** other. **Area:** other.

**How it showed.** `read()` of a cached 4 KiB file took 33 µs in place of 18 µs. With the kernel's query refused, as before Linux 6.11, it took 4.4 ms in a process with 3,280 mappings. No release had this bug.

**Found by.** A tester who attacked [the fix for reads into a mapping](read-into-a-mapping-of-its-own-bytes-shifted-them.md).

**Cause.** Such a read fills a `BytesIO`, which that fix did not know to be on the heap.

**Fix.** It knows now. A buffer whose owner cannot be inspected is left to the kernel's answer, and raises no error.

**Cost.** None.

**Test.** `test_a_read_to_the_end_does_not_ask_the_kernel_for_the_mappings` in `python/tests/test_files.py`.
