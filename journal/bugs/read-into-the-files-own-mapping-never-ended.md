# Python: a read into the file's own mapping never ended

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** A process mapped a file through a mount, opened it for reading with the package, and read 1 MiB into the mapping. The call had not returned after 40 s.

**Found by.** An outside tester of the clients.

**Cause.** The read filled the caller's memory under its lease. The page fault made the mount take the file, which ended that lease. So the read started again, and its new lease dropped the mapping's pages.
[An earlier fix](python-buffer-in-the-files-own-mapping-deadlocked.md) covered only files that the package has open for writing.

**Fix.** A read that starts again fills memory of its own, and copies the bytes once it no longer needs the lease.

**Cost.** One more buffer and copy, only for a read whose lease ended while it ran.

**Test.** `test_a_reader_may_read_into_a_mapping_of_the_same_file` in `python/tests/test_files.py`.
