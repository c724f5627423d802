# Two tests failed now and then

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** `make test` failed in one of five runs. `a_successor_knows_what_the_kernel_has_cached` got `EIO` from `msync`,
and `a_write_leaves_a_frozen_head_when_the_manager_does` counted one chain where it expected two.

**Found by.** An independent review of the tests.

**Cause.** Both were the tests' own. The first keeps a page dirty in the kernel while the serving process crashes. Another test in
the same process forked, and the child's `exec` removed its copy of the mapping, at which FUSE writes dirty pages back. The store
was then an unsynced write in the mount's memory, which the crash lost and `msync` rightly reported. With a fork forced at that
point, `msync` failed in 3 of 3 tries, and in none of 3 without the fork. The second test counts the chains in the table's pages,
but a stuck write also asks for its one chain, and could finish before the next page was due.

**Fix.** The tests' mappings are not inherited (`MADV_DONTFORK`), with which the forced fork did no harm in 3 of 3 tries. The
second test waits for the page before it counts. No assertion has changed.

**Test.** Those two, in `crates/catena/tests/mount/successors.rs` and `crates/chunk-client/tests/faults/writes.rs`.
