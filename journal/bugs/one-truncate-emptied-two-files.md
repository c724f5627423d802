# One truncate emptied two files

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** Meta carried out a `truncate`, or an `open` with `O_TRUNC`, and its reply was lost. Another host saw the empty file, and renamed a new one over it. When the first host reached meta again, the new file was emptied too.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Meta builds the reply to a retry from the present state, in which the inode had gone, so it answered `ESTALE`. The kernel then looks the path up again and repeats the call.
[The fix for a create](create-is-applied-twice.md) had covered only new entries. `chmod`, `chown` and `utimes` took the same path.

**Fix.** Meta never answers `ESTALE` to a call that has taken effect. It gives `EIO`, which nothing repeats.

**Test.** `test_a_truncate_whose_reply_was_lost_spares_the_next_file_of_that_name` in `testing/regressions/test_write_guarantees.py`, and `the_retry_of_a_truncate_whose_file_has_gone_does_not_invite_another` in `crates/meta/src/volume/tests/late_changes.rs`.
