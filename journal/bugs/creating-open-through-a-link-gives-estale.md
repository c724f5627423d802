# A creating `open` through an absolute symbolic link can give `ESTALE`

**Status:** open. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** Three hosts kept creating and removing one lock file, through a link with an absolute target. Two of 9,437 opens gave `ESTALE`, and in another run five of 4,282. With a relative link, none of 12,136 did.

**Found by.** An outside test of the mount.

**Cause.** The mount [forgets the file that a lost race has met](creating-open-can-get-a-removed-file.md) at a link that is absolute or contains `..` (`mount/src/adapter/retried_opens.rs`). The repeated `open` sends a second `CREATE`, which can lose again.

**Fix.** None has been built. Keep that file for as long as the thread is seen to be in the same call.

**Test.** `test_a_repeated_open_through_an_absolute_link_falls_back_on_the_file_that_it_met` in `testing/regressions/test_refused_calls.py` is expected to fail. It checks for the second `CREATE`, since two lost races in a row are rare.
