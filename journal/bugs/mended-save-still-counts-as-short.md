# A save whose refused bytes have been written again can still count as short

**Status:** partly fixed. **Kind:** needless error. **Area:** writes, locks and syncs.

**How it showed.** A write gave `EDQUOT`, and the bytes were written later. The whole file's rename gave `EIO` all the same, which made it unreadable until `sync FILE`. That happened in three cases:

- The refused descriptor was closed only after another had saved the file again.
- The bytes were stored through a mapping.
- Their writer had held its shared lease since before the refusal.

**Found by.** An outside test of [the fix that keeps refused writes as ranges](refused-slice-was-published.md), with which this came.

**Cause.** Meta learned of a refusal only at the `close`, clients learned of it from their next grant, and only `write` reports that it has covered such bytes.

**Fix.** A host tells meta at the refusal. Meta watches those bytes in its memory, and recalls the file's other writers, whose next grants name them. The `close` records only what is still missing (`meta/src/volume/refused_writes.rs`).
A new leader, or one that is watching 64 of the file's descriptors already, records all the refused bytes as before.

**Cost.** One request for each refused write, and a recall of the other writers if it widens the watched span. Other descriptors' writes within that span are synced, from the refusal on.

**Still open.** Stores to a mapping do not count. The kernel writes back whole pages, and does not say which bytes were stored: a page with one stored byte looks the same as one whose other bytes were stored with the values that they had.
Counting the page would let a neighbour's store publish a file whose refused bytes are zeros. Counting only the bytes that differ would leave about one in 256 missing.

**Test.** `test_a_save_that_was_made_again_before_the_refused_descriptor_closed_is_published` and `test_a_host_that_was_already_writing_the_file_makes_a_refused_write_good` in `testing/regressions/test_short_saves.py`.
`test_a_refused_write_is_made_good_through_a_mapping` there is expected to fail.
