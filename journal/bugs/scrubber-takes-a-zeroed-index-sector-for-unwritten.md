# The scrubber takes a zeroed index sector for unwritten

**Status:** open. **Kind:** hang or crash. **Area:** drives and chains.

**How it showed.** The scrubber reported nothing for a sector of the index that read as zeros. The drive failed only when a later read needed that
sector, which may be when its copy is the last one.

**Cause.** A sector of zeros counts as never written, and the scrubber does not know which of the index's pages are in use.

**Fix.** Not yet attempted. Scrub the pages that are in use, and accept no zeros there.

**Test.** `the_scrubber_finds_zeroed_sectors_of_the_index` in `crates/chunks/src/tests/damage.rs`.
