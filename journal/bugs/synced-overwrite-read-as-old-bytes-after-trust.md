# After `catena trust`, a synced overwrite read as its old bytes

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** One server was down while a file was overwritten in place and synced. The other two drives were then destroyed.
After `catena trust --accept-data-loss` the file had its old bytes, with no error, and `catena fsck --data` did not name it.
The same happened whenever a chain resumed from a copy that may be behind: a drive that was restored from an image, a damaged drive that was given up, or `catena restore table --without`.

**Found by.** A review of the known issues, on a lab.

**Cause.** The old copy's chunk is intact, and nothing recorded that the file had been written since. The manager knew that the chain might be behind, but only warned.

**Fix.** [The chain's version announces the rollback, and meta knows which files were written after the copy was current](../data-in-doubt.md). Their chunks on that chain give `EIO`, and `catena fsck` lists them,
until they are replaced, the newer copies return, or an operator runs `catena accept`. It needs format level 5.

**Cost.** Some chunks that are intact give `EIO` until they are accepted.

**Test.** `test_a_synced_overwrite_that_an_older_copy_lacks_gives_an_error_until_it_is_accepted` and the other tests in `testing/regressions/test_older_copies.py`.
