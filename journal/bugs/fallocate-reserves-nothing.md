# `fallocate` promises space that does not exist

**Status:** partly fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** `fallocate` of 4 GiB succeeded on a cluster of 1 GiB, and likewise beyond a quota.

**Cause.** It only set the size. Space is taken by writes.

**Fix.** The call fails with `ENOSPC` or `EDQUOT`, and changes nothing, unless the cluster and the quota have room for the holes in its range.
Space is freed in the background, so it first waits until the free space has not grown for 4 s.

It still reserves nothing: two calls can be promised the same space, and a later write can fail. The other answers are worse. After `EOPNOTSUPP`, glibc's
`posix_fallocate` reads and writes one byte of every block, which can undo another host's write, and musl's and `fallocate -l` fail. Writing zeros would double
a checkpoint's writes, and still reserve nothing on the drives, where every overwrite takes fresh space. A real reservation needs a stored count for each file,
and a ledger for the cluster that all writers obey. That has not been built.

**Cost.** One more request to meta for each call. A call that may lack room first syncs the file and takes ownership of it, to count its holes.

**Test.** `test_fallocate_does_not_promise_more_than_the_cluster_holds` and `test_fallocate_needs_quota_for_the_holes_in_its_range` in
`testing/regressions/test_posix_gaps.py`, and for what remains `test_fallocate_does_not_promise_the_same_space_twice`.
