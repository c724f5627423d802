# A drive whose index has no room stops reads of synced data

**Status:** open. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** The file systems of a chain's three drives had no free block, and their indexes had no space preallocated.

- An overwrite gave `ENOSPC`. From then on, reads of that file gave `ENOSPC` too, on every host. Other files could be read.
- After a power cut, none of the drives could be opened, so all reads waited.

No data is lost. Free some space in the file systems, and start any server that has exited because it could open no drive.
With the usual preallocation, neither happens. A drive lacks it if its index last grew when the file system had too little room to preallocate for the next doubling.
Catena's data leaves some of the file system free, so another program must then take the rest.

**Found by.** A developer, who was testing a fix for [a failed write that came back](restored-drive-brings-back-a-failed-write.md).

**Cause.** A write that failed may still land, so meta fences the file before anyone reads it. A fence is a record in the index, and
`crates/chunks/src/disk/slack.rs` refuses it if the index has neither free nor preallocated space. Meta passes that error to the reader.

`Engine::recover` in `crates/chunks/src/engine.rs` writes the log's changes to the index before the drive serves anything. That needs new pages.

**Fix.** None. Reading without the fence could show bytes that a late write then changes. Letting a full index take more records was tried for the bug above,
and undone because the drives then could not be opened. A drive would have to open without writing to its index, and serve the log's changes from memory. That has not been tried.

**Test.** `test_a_file_can_be_read_after_a_full_index_has_refused_a_write_to_it` and `test_drives_with_full_indexes_serve_reads_after_a_power_cut`
in `testing/regressions/test_chain_recovery.py` are expected to fail.
