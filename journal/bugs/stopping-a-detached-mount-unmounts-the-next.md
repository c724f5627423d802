# Stopping a detached mount unmounted the next one on its directory

**Status:** fixed. **Kind:** hang or crash. **Area:** other.

**How it showed.** A busy mount was detached with `umount -l`, and Catena was mounted there again. SIGTERM to the old supervisor then unmounted the new mount.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The supervisor unmounted any Catena mount on its path.

**Fix.** It also compares the device number.

**Test.** `test_stopping_a_detached_mount_spares_the_next_on_its_directory` in `testing/regressions/test_mount_recovery.py`.
