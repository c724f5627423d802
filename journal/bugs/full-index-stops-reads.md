# A drive whose index has no room stops reads of synced data

**Status:** partly fixed. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** The file systems of a chain's three drives had no free block, and their indexes had no space preallocated.

- An overwrite gave `ENOSPC`. From then on, reads of that file gave `ENOSPC` too, on every host. Other files could be read.
- After a power cut, none of the drives could be opened, so all reads waited.

No data was lost. It needed an index that last grew when the file system had too little room to preallocate, and another program that took the rest.

**Found by.** A developer, who was testing a fix for [a failed write that came back](restored-drive-brings-back-a-failed-write.md).

**Cause.** A write that failed may still land, so meta fences the file before anyone reads it. A fence is a record in the index, and
`crates/chunks/src/disk/slack.rs` refused it if the index had neither free nor preallocated space. Meta passed that error to the reader.

`Engine::recover` in `crates/chunks/src/engine.rs` wrote the log's changes to the index before the drive served anything. That needs new pages.

**Fix.** The index [keeps a checkpoint in memory](../full-index.md) if there is no room for it, and the log keeps its changes meanwhile. So the drive opens, and a fence needs only the log.
A write with bytes is taken only while the index has room to double.

While the index has no room, the log is not freed. It then takes some hundreds of fences, or some tens on a drive that has hardly been used. After that it takes only deletions, and a file that needs a further fence gives `ENOSPC`
until space is freed. Other files are still served, and the drive still opens.

**Still open.** Reads give that `ENOSPC` although their bytes are intact. A write that the head has refused needs no fence, and a chunk's repeated fences could share one record.

**Test.** None for what is left: on a lab, 600 overwrites beside full indexes made no read fail.
`test_a_file_can_be_read_after_a_full_index_has_refused_a_write_to_it` and `test_drives_with_full_indexes_serve_reads_after_a_power_cut`
in `testing/regressions/test_chain_recovery.py`, and `crates/chunks/src/tests/full.rs`.
