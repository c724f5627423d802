# A link to an open file gave `ENOENT` although the file had a name

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** `catena-test races` found it once, on a busy machine. One host removed a file's only name just as another host gave it a second.
Later, `linkat` of a descriptor on the first host gave `ENOENT`.

**Found by.** `catena-test races`.

**Cause.** After a removal the kernel subtracts one from the link count that its lookup found, and it refuses to link a file whose count is zero. It
usually fetches the attributes again first, but ignores the answer if they are dropped meanwhile. That last step is inferred: only the wrong count was
reproduced.

**Fix.** If the kernel takes the name of an open file for its last, the mount says so in the removal or the rename. Meta refuses if the file has
another name by then, and the kernel repeats the call with a new lookup. The repeated call is not checked again, since the
application would then get `ESTALE`. It is known by its thread, or by either of its names.

**Cost.** A new field in protocol 8, and one more round trip when the race happens.

**Test.** `test_the_kernel_counts_a_link_that_overtakes_the_removal_of_the_first_name` and
`test_renames_over_a_file_that_another_host_is_linking_succeed` in `testing/regressions/test_stale_kernel_state.py`.
