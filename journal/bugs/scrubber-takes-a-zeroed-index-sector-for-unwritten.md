# The scrubber took a zeroed index sector for unwritten

**Status:** fixed. **Kind:** hang or crash. **Area:** drives and chains.

**How it showed.** The scrubber reported nothing for a sector of the index that read as zeros. The drive failed only when a later read needed that
sector, which may be when its copy is the last one.

**Found by.** Already known: the previous release's documents admitted it.

**Cause.** A sector of zeros counted as never written, and the scrubber did not know which of the index's pages are in use.

**Fix.** The drive remembers which pages it has read or written since it was opened, and verifying the index reads all that are in use.
Zeros or a hole in such a page are damage.

**Test.** `the_scrubber_finds_zeroed_sectors_of_the_index` and
`the_scrubber_finds_a_zeroed_page_of_an_index_that_has_not_been_written_since_it_was_opened` in `crates/chunks/src/tests/damage.rs`.
