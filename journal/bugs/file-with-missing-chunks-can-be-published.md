# After `catena abandon` or a restore, a file with missing chunks can be renamed with no error

**Status:** fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** A job wrote and closed a file, and every drive of its chain was replaced. After `catena abandon`, the file gave `EIO` to readers, but its `fsync` and `rename` succeeded. 0.2.0 has the bug too.
A file whose chunks `catena restore volume` had found missing could also be renamed, even after `catena accept --all`. The status and `catena fsck` report both losses.

**Found by.** An independent test of [the fix for accepted files](closed-file-with-lost-bytes-can-be-published.md), on a lab.

**Cause.** Meta refused those calls only for dropped writes or a chunk in doubt (`meta/src/volume/inspections.rs`). These files had neither, and `catena accept` recorded dropped writes only for a missing chunk that was in doubt.

**Fix.** `fsync`, `rename` and `link` give `EIO` for as long as the file has a chunk on an abandoned chain, a chunk that is on record as missing, or bytes that a restore found lost. So does a rename of its directory.
Meta says in each answer to a poll whether the volume may have such a file, and only then does an `fsync` ask. `catena abandon` returns once every leader knows of the chains, and has answered its clients' polls.

**Cost.** Such a file cannot be renamed, even to set it aside, until it has been rewritten or truncated. While a volume has one, each `fsync` there makes one more call to meta.
`close` and `O_SYNC` writes cover only the caller's own writes, and do not report older losses, so a log can still be appended to.

**Test.** `test_a_file_on_an_abandoned_chain_is_not_published_silently`, `test_a_directorys_rename_fails_while_it_has_a_file_on_an_abandoned_chain` and
`test_a_file_that_a_restore_found_damaged_is_not_published_silently` in `testing/regressions/test_renames_after_losses.py`.
