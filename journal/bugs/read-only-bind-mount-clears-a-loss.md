# A sync in a read-only container clears another user's record of lost writes

**Status:** partly fixed. **Kind:** wrong answer. **Area:** security.

**How it showed.** Root in a container, with no capability and a read-only bind mount, ran `sync` on a checkpoint that had lost writes. Its owner's rename then published it.

**Found by.** An outside test of users' rights.

**Cause.** The mount took user 0 for someone who may write the file, and knows only its own `--read-only` flag.

**Fix.** Root needs the capabilities that a write would, unless it owns the file.

**Still open.** The owner, or root with its capabilities, still clears the loss through a read-only bind mount. No request says which mount it came through, and `sync FILE` opens the file only for reading, so a writable descriptor cannot be required.
The two cases send the mount the same `OPEN` and `FSYNC`, so no rule on requests can separate them. What is left is to read the caller's descriptors and mounts from `/proc`. We have not built that: a look that fails would have to keep the loss, and so break the documented cure.

**Test.** `test_root_without_capabilities_cannot_clear_another_users_loss` in `testing/regressions/test_short_saves.py`. `test_a_sync_through_a_read_only_bind_mount_clears_no_loss` there shows what is open.
