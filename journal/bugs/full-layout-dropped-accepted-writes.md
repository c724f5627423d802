# A full layout dropped writes that had returned

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** With no fault. One writer put a byte in every other chunk. It got `EFBIG` after about 540,000 writes, and 20,000 to 58,000 of those that had returned were gone.

**Found by.** An outside test of the Python package.

**Cause.** Only meta checked the limit of 500,000 runs, at the commit.

**Fix.** An owner refuses a write that needs a new chunk once its runs and unsent chunks reach that limit. Meta's own limit is an eighth higher, for the runs that accepted writes may still split.

A layout must also fit in 24 MiB, and reaches that first if its runs have many different stripes. At first only meta checked that. Now an owner with over 60,000 runs encodes its layout, and accepts as many chunks as must fit in the rest before it measures again.
Meta's limit for a commit is an eighth higher here too.

**Cost.** With so many runs, one encoding for each ownership, and more as the layout nears the limit.

**Test.** `test_a_full_layout_refuses_a_write_and_drops_none` and `test_a_layout_that_fills_a_message_refuses_a_write_and_drops_none`, in `testing/regressions/test_room_in_blocks.py`.
