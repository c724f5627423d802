# While a volume is down, its root's owner can get `EPERM` through an `O_PATH` descriptor

**Status:** open. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** A volume was down, and root was the first on its host to use the graft, with `open` and `O_PATH`. The true owner's `fchownat` on that descriptor gave `EPERM`, where it should have waited.
Calls by path wait, and this one works once the volume is back.

**Found by.** A review of [the fix that causes it](down-volume-blocks-its-parent-directory.md). Before that, the `open` waited, and held up the directory above the graft.

**Cause.** The kernel compares the caller with the graft's provisional owner, and sends no request first.

**Fix.** None has been built. The lookup could wait for every `open` with `O_PATH`, but `cp` makes one, and would then hold up the directory above again.

**Test.** `test_a_grafts_owner_is_not_refused_while_its_volume_is_down` in `testing/regressions/test_grafts.py` is expected to fail.
