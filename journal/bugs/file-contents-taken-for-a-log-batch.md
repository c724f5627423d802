# A file's contents were taken for a log batch

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** A small file held the integers 4, -1, -1. At its next start each drive that held the file reported a damaged
log, and was erased. After a restart of all servers no drive opened. A file could also hold a whole batch, which recovery
replayed.

**Found by.** An independent review of the drives and chains.

**Cause.** Small writes are copied into the log, so a batch's later pages begin with bytes that users chose. Recovery took any
page with a plausible header and a matching checksum for a batch, both when it followed the log and when it looked for a batch
beyond the end.

**Fix.** The writer remembers which batch number each page of the ring begins with. Before it writes a batch, it durably erases
the following page if that begins with the next number. The search beyond the end believes only a batch whose first change holds a
random number that is stored in the index and never leaves the drive. That change changes nothing, so the previous release reads
the same log, and no format level is needed. A page that has the next number and does not decode is the end of the log. One case
remains: a complete forged batch that the previous release left exactly at the end of its log is byte for byte a real one, so the
first start after the upgrade replays it, as that release would have.

**Cost.** About 20 bytes in each batch, a sync of the mirror at each checkpoint, and a write and a sync for each imitation. If
both copies of a batch that the previous release wrote are lost, the drive opens as one that has lost its last writes, and not as
damaged.

**Test.** `file_contents_that_imitate_a_later_batch_are_not_damage`,
`file_contents_that_imitate_the_next_batch_are_never_replayed` and
`a_page_that_has_the_next_number_and_no_changes_is_the_end_of_the_log` in `crates/chunks/src/tests/lost_writes.rs`.
