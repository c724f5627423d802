# A rename that waits holds up every rename between directories on its mount

**Status:** partly fixed. **Kind:** hang or crash. **Area:** the kernel's cache.

**How it showed.** One volume's meta server was down, and a rename between two of its directories waited, as it should. A rename between two directories of a healthy volume then waited too.
The previous release does the same.

**Found by.** An outside tester of meta.

**Cause.** Linux holds one lock for each mounted file system, `s_vfs_rename_mutex`, from before such a rename's lookups until its answer. The second rename never reaches the mount.
By reading, a rename that waits for anything else, such as a sync to a chain that is down, has the same effect.

**Fix.** A rename that begins while its volume's leader is known to be out of reach now waits during the walk along its paths, before the kernel takes the lock (`mount/src/adapter/grafts.rs`).

**Cost.** None while the volume is up.

**Still open** for a rename that had taken the lock before the host noticed the outage, as when the server has just frozen. The mount could free the lock only by failing that rename, which may already have taken effect.
To keep volumes apart, mount each by itself with `--subdir`. Renames within one directory do not take the lock.

**Test.** `test_a_rename_in_a_volume_that_is_down_holds_up_no_other_volume` in `testing/regressions/test_stale_kernel_state.py`. With a frozen server it is expected to fail.
