# Replacing a fragmented file deposed every meta leader in turn

**Status:** fixed. **Kind:** hang. **Area:** metadata and backups.

**How it showed.** With no fault. A file of 200,000 extents was backed up, and a rename then replaced it. The leader stopped answering, and so did each successor, a second after it took over.

**Found by.** An outside test of the core.

**Cause.** The backup's chunks are taken out of the file's garbage. That removed one run at a time from the front of a vector, within one tick, which outlasted the 4 s after which a stuck leader is deposed. Its successor found the same orphan.

**Fix.** `Layout::unbind_all` makes any number of holes in one pass. Both loops that made holes one by one use it.

**Test.** `a_fragmented_file_that_a_backup_names_is_replaced_in_linear_time`, and `making_holes_together_is_as_making_each`.
