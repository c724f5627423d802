# Python: a buffer in the file's own mapping deadlocked

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** A process mapped a file through a mount, and wrote a part of the mapping to that file with the package. The
write never returned, and `stat` of the file hung on every host. A read into the mapping did the same.

**Found by.** An independent review of the clients.

**Cause.** The client touched the caller's memory while it held the file's lock. The page fault made meta recall the package's
lease, and the recall needed that lock.

**Fix.** `Client::write` and `append` copy the bytes before they take the lock. The package reads a file that it has open for
writing into memory of its own, and copies afterwards.

**Cost.** One more copy in the package, for writes that are not whole new chunks, and for reads of a file that it has open for
writing. Each write in progress holds up to 16 MiB outside the write budget.

**Test.** `test_a_buffer_may_be_a_mapping_of_the_same_file` in `python/tests/test_files.py`.
