# A `stat` could undo the inflation of a remembered size

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Only in the model. A `stat` began after the kernel had taken the inflated size, and was answered before the mount had recorded that. The kernel went back to the true size, at which later reads would have ended.

**Found by.** The model of the kernel's size.

**Cause.** A reply was voided only if its size differed from the recorded one. After an ordinary raise it always does, because the file has grown.

**Fix.** Every reply is voided while a raise is in progress.

**Test.** `no_order_of_calls_beside_another_hosts_growth_misleads_the_mount` in `crates/mount/src/kernel/size_model.rs`.
