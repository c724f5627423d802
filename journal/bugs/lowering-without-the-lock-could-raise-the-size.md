# Lowering a size without the inode lock could raise it unrecorded

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** Only in the model. While the mount lowered a size behind a barrier, two raises were wanted. Its answer carried the larger size, which the kernel ignored. An `RWF_APPEND` write at the kernel's size would then have been taken for an overwrite.

**Found by.** The model of the kernel's size.

**Cause.** The answer included a size that had been promised and not yet raised. That is right only under the inode lock.

**Fix.** Behind a barrier, an answer never exceeds the size that the kernel is known to have.

**Test.** `no_order_of_calls_beside_another_hosts_growth_misleads_the_mount` in `crates/mount/src/kernel/size_model.rs`.
