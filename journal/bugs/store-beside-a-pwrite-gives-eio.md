# A store and a `pwrite` on one healthy host make the file give `EIO`

**Status:** open. **Kind:** hang or crash. **Area:** the kernel's cache.

**How it showed.** One process stored to a mapping while another called `pwrite` on the same bytes. Within a second both got `EIO`. This is why
xfstests' generic/095 never ends.

**Cause.** A page fault can read the page again before the mount has applied the write. The write-back then collides with this host's own write, which
counts as dropped writes.

**Fix.** Not yet attempted. The calls were concurrent, so either may win. Let the store win if this host has owned the file since it read the page.

**Test.** `test_a_store_and_a_pwrite_to_the_same_bytes_both_succeed` in `testing/regressions/test_stale_kernel_state.py`.
