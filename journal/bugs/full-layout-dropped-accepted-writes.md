# A full layout dropped writes that had returned

**Status:** partly fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** With no fault. One writer put a byte in every other chunk. It got `EFBIG` after about 540,000 writes, and 20,000 to 58,000 of those that had returned were gone.

**Found by.** An outside test of the Python package.

**Cause.** Only meta checked the limit of 500,000 runs, at the commit.

**Fix.** An owner refuses a write that needs a new chunk once its runs and unsent chunks reach that limit. Meta's own limit is an eighth higher, for the runs that accepted writes may still split.

**Left.** Meta alone checks that a layout fits in 24 MiB. A file reaches that first only if its runs have many different stripes, and its last commit is then still refused, with an error.

**Test.** None for what remains, which needs hundreds of thousands of runs with stripes of their own. For the fix: `test_a_full_layout_refuses_a_write_and_drops_none`, in `testing/regressions/test_room_in_blocks.py`.
