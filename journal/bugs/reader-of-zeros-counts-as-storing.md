# A dead reader of a file with long runs of zeros counts as having stored to it

**Status:** open. **Kind:** needless error. **Area:** the kernel's cache.

**How it showed.** A host read a new shard, whose rows had 8 KiB of padding, through `numpy.memmap` in its default mode, and died. Every later snapshot listed the shard as incomplete, and `catena snapshot restore` left it out, although `cp` got all of it. SQLite in WAL mode with `pragma mmap_size` gave `SQLITE_IOERR_FSYNC` once after its host's death.
A host that only called `sendfile` or `splice` on a descriptor that was open for writing does the same, since those fill the same pages. Without zeros, one rename fails. 0.4.0 gave no error.

**Found by.** An outside test of the fixes for mappings, and the outside check of the promises.

**Cause.** A host that has read blank pages [is taken to be filling them](alternate-rows-passed-for-loads.md). That test was widened for files that have changed within the hour, and [a restore now leaves such files out](snapshot-restore-cleared-dropped-writes.md). The shard's case came with those two fixes, and SQLite's is older.

**Fix.** Narrow padding no longer counts, unless the file has gaps. For the rest we kept the error. A restore could leave out only the files whose dead mapper had written a page back, but it would then put a dead rank's zeros over a good array again.

No better rule exists. A host that reads a page of zeros and one that fills it [send the mount the same requests](alternate-rows-passed-for-loads.md), which a trace of both and the kernel's source show.
Release 0.4.0 gave this reader no error only because it did not track mappers, and so hid the loss of the host that filled the page.

**Test.** `test_a_dead_reader_of_a_padded_shard_leaves_snapshots_complete` and `test_a_dead_host_that_only_called_sendfile_fails_no_rename` in `testing/regressions/test_unsaved_stores.py`.
