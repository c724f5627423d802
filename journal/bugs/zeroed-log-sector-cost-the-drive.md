# A zeroed sector of the log cost the whole drive

**Status:** fixed. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** One sector of the log read as zeros. The drive was declared damaged, although the mirror was intact.

**Found by.** An independent review of the drives and chains.

**Cause.** A zeroed sector counted as never written, and the mirror was read only after a checksum error.

**Fix.** Recovery uses the mirror whenever the log lacks the next batch. The mirror only has batches that were durable in the log.

**Cost.** Opening a drive always reads the mirror, which is 8 MiB at most.

**Test.** `a_zeroed_sector_of_the_log_loses_nothing` and `any_one_lost_page_of_the_log_loses_nothing` in
`crates/chunks/src/tests/lost_writes.rs`.
