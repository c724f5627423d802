# A rank that filled alternate rows of an array passed for a reader

**Status:** partly fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** Ranks filled `array[rank::world]` through mappings, in rows of 16 KiB. The last rank's host died before any write-back. The rename failed once, so `shutil.move` copied the file, with zeros in half of its rows. A snapshot listed nothing.

**Found by.** An outside test of mappings under faults.

**Cause.** The kernel tells a mount of no store, so [a host guesses](dead-reader-of-a-writable-mapping-counts-as-a-loss.md) whether it only loads. It looked for a page read whose whole second half was zeros. A read is up to 128 KiB, and one byte of another rank's hid every blank row in it.

**Fix.** In a file that has changed within the hour, any page of zeros counts. If the file has gaps, as an array that was made by `truncate` does, so do any aligned 64 bytes, and so any blank row of 128 bytes. Older files keep the old test.
The first version did not ask for gaps. An outside test of it showed that a dead reader of a new, padded shard then failed its appender's `close`, and kept it out of a snapshot's restore.

**Cost.** A host that maps such a file for writing in the hour after it was made, only to read it, counts as storing. If it dies, a rename of the file is refused until `sync FILE`.

**What is left.** A first change to bytes that were not zeros, or to narrower rows, still fails only one call if its host dies before any write-back. `shutil.move` then copies the file without it. Taking every writable mapping for one that stores was tried, and made finished data sets unreadable.

**Test.** `test_a_move_does_not_publish_a_file_without_a_dead_hosts_first_change_in_place` in `testing/regressions/test_unsaved_stores.py`. For the fix, the `rows` file in `test_a_dead_hosts_loads_fail_one_call_and_its_stores_every_call`.
