# A rename published a file without the stores to its mapping

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** A program filled a file through a mapping and renamed it. After its host died, the new name had the
full size and only zeros.

**Found by.** The outside check of the promises.

**Cause.** A rename or a link synced the mount's buffers, but not the kernel's modified pages.

**Fix.** If the file is open for writing, the mount first has the kernel write back and drop its pages.

**Cost.** Such a file's pages are read again after the rename.

**Test.** `test_a_new_name_is_given_only_once_the_stores_are_durable` in `testing/regressions/test_mapped_stores.py`.
