# Filling a preallocated file made other writes fail

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** 860 MiB of a 1 GiB cluster were preallocated, and 200 MiB of that had just been written. Another host could not write 50 MiB, although over 100 MiB were free.

**Found by.** Reading the code, and then a test on a lab.

**Cause.** Until the owner's next commit, up to 5 s later, its chunks count both as stored and as preallocated. Meta refused other writes on that figure at once.

**Fix.** The manager tells every volume whether a preallocation is being filled. A write that does not fit then waits, and files can still be created.

**Cost.** A field in the claim and in its answer. Meanwhile every refusal takes 10 s, and `df` still shows too little.

**Test.** `test_a_preallocation_that_is_being_filled_leaves_other_files_the_rest_of_the_room` in `testing/regressions/test_room.py`.
