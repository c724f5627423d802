# One create was applied twice

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** Meta carried out a create, and its reply was lost. Another host removed the file. The retry gave `ESTALE`, the kernel repeated the call, and the file appeared again.

**Found by.** An independent review of the clients.

**Cause.** Meta builds the reply to a retry from the present state, in which the inode had gone.

**Fix.** Such a retry of a create or a link now gives `EIO`, which nothing repeats. It cannot succeed, because there is no inode to return.

**Test.** `the_retry_of_a_create_whose_file_has_gone_does_not_invite_another` in `crates/meta/src/volume/tests/late_changes.rs`, and `test_a_create_whose_reply_was_lost_takes_effect_once` in `testing/regressions/test_write_guarantees.py`.
