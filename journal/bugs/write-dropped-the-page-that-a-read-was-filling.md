# A `write` dropped the page that a `read` was filling, and `msync` succeeded

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** `pread` filled 8 bytes of a shared mapping while other processes wrote to the rest of that page. Within 1,000 reads, one was followed by a successful `msync`
and the old bytes. Another 1 to 2% failed their sync.

**Found by.** A test of reads into a mapping beside writers on two hosts, on a lab.

**Cause.** Before a `write`, the kernel writes its pages back and then drops them, with no request for the drop. The mount [inspects a read's buffer](read-into-a-mapping-loses-the-bytes.md)
before it replies, but only its own whole-file drops waited for that reply. The kernel's could fall between the two.

**Fix.** In `mount/src/kernel/read_buffers.rs`:

- A write-back waits for the replies that are on their way, and then fetches its pages again.
- A reply waits until 5 ms after a write-back of its buffer, for at most 250 ms, and looks again. If the pages have gone, or have been read anew, the read gives `EINTR`.
- That wait is a guess, so each page that an inspected read fills owes a write-back. If it is read anew or found absent before it has had one, the next sync gives `EIO`. This needs Linux 6.16.

Refusing every read whose buffer has been written back would be simpler. But `close` and the kernel's flusher write pages back too, and such reads lose nothing.

**Cost.** A read into a page that has just been written back takes 5 ms longer. A write-back that meets a reply waits for it, and is copied twice.

**Test.** `test_a_read_into_a_page_that_others_write_is_not_lost_in_silence` in `testing/regressions/test_mapped_stores.py`.
`test_a_read_into_a_mapping_fails_no_sync_whatever_follows_it` checks for harm.
