# A renamed kernel function would have misled the mount about its callers

**Status:** fixed. **Kind:** wrong answer. **Area:** other.

**How it showed.** It has not been seen, since no kernel has renamed these functions. The mount tells from the function in which a caller sleeps whether more parts of its call will come. Any name that it did not know meant "no".

**Found by.** A check of the mount's assumptions against the kernel's source.

**Cause.** The names of the kernel's functions are no interface, and nothing checked them.

**Fix.** Each serving process looks for three of them in `/proc/kallsyms`, on a thread of its own, which takes about 60 ms (`mount/src/fuse/kernel_functions.rs`). If one is missing, it warns, and treats every caller's function as hidden.
The other names that it uses can be inlined away, and are matched by a part, such as `fuse_`.

**Test.** `test_a_kernel_whose_functions_have_other_names_is_reported_and_served` in `testing/regressions/test_assumptions_about_the_kernel.py` shows the mount a list without one name. It cannot rename the function itself.
