# Filling a preallocated file made other writes fail

**Status:** partly fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** 860 MiB of a 1 GiB cluster were preallocated, and 200 MiB of that had just been written. Another host could not write 50 MiB, although over 100 MiB were free.

**Found by.** Reading the code, and then a test on a lab.

**Cause.** Until the owner's next commit, up to 5 s later, its chunks count both as stored and as preallocated. Meta refused other writes on that figure at once.

**Fix.** The manager tells every volume whether a preallocation is being filled. A write that does not fit then waits, and files can still be created.
If the owner dies, the rest of its preallocation no longer comes off [the margin](preallocated-mapping-gets-enospc.md). A first version lacked that, and a review on a lab found that overwrites and small files were then refused too.

**Cost.** Two fields in the claim, and one in its answer. Meanwhile every refusal takes 10 s, and `df` still shows too little.

**Still open.** A dead owner's uncommitted chunks count twice until another host uses the file, or for an hour. Larger writes that need that room give `ENOSPC`.
Meta does not know how much the owner has stored, and taking the file from it would drop the writes of a host that is only cut off. Neither was tried.
When another host does take such a file over, small writes can give `ENOSPC` for about half a second.

**Test.** `test_a_preallocation_that_is_being_filled_leaves_other_files_the_rest_of_the_room` and `test_small_files_can_be_written_after_a_host_has_died_while_filling_a_preallocation` in `testing/regressions/test_room.py`.
`test_a_host_that_died_while_filling_a_preallocation_leaves_other_files_their_room` there is expected to fail.
