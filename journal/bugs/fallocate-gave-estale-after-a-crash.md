# `fallocate` on a set-ID file gave `ESTALE` after a crash in a partition

**Status:** fixed. **Kind:** needless error. **Area:** other.

**How it showed.** A host's serving process crashed while it was cut off. After it had returned, an ordinary user's `posix_fallocate` through an old descriptor of a set-user-ID file gave `ESTALE`.

**Found by.** An outside test that made 31 kinds of first call after such a crash.

**Cause.** The kernel clears the bits with a request that names no descriptor. The mount took it for a change by path whose walk might be outdated, and asked for a new walk. The kernel repeats no `fallocate`.

**Fix.** The mount counts `fallocate` among the calls on a descriptor, as it does `fchmod`. It costs nothing.

**Test.** `test_fallocate_clears_set_id_bits_after_a_crash_in_a_partition` in `testing/regressions/test_late_changes_by_path.py`.
