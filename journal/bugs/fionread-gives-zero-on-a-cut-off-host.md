# `FIONREAD` gives zero or less on a host that is cut off

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A file of 1,000 bytes did not change. From 7.5 s into a partition, `FIONREAD` gave 0 at position 0, and -10 at position 10.

**Found by.** An outside test of the mount.

**Cause.** By reading: the kernel answers with the low 32 bits of the inflated size, 2^62 (`mount/src/kernel/file.rs`), minus the position.

**Fix.** None has been built. Inflate to 2^62 plus the last known size, so that the low bits stay right.

**Test.** `test_fionread_counts_an_unchanged_files_bytes_on_a_host_that_is_cut_off` in `testing/regressions/test_side_effects_of_stalls.py` is expected to fail.
