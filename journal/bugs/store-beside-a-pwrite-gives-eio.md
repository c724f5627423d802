# A store and a `pwrite` on one healthy host made the file give `EIO`

**Status:** fixed. **Kind:** hang or crash. **Area:** the kernel's cache.

**How it showed.** One process stored to a mapping while another called `pwrite` on the same bytes. Within a second both got `EIO`. This is
why xfstests' generic/095 never ends.

**Found by.** An independent review of the mount.

**Cause.** A page fault can read the page again before the mount has applied the write. The write-back then collides with this host's own
write, which counts as dropped writes.

**Fix.** The calls were concurrent, so either may win. The stored bytes win unless another host may have written the file since the page was
read.

**Test.** `test_a_store_and_a_pwrite_to_the_same_bytes_both_succeed` in `testing/regressions/test_stale_kernel_state.py`.
