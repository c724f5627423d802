# After an upgrade or a crash, asynchronous overwrites kept giving `EINTR`

**Status:** fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** A mount's process was replaced while a write was in flight. From then on, `io_submit` writes anywhere in that file gave `EINTR`, although its size never changed. No release had this bug.

**Found by.** The outside check of the promises.

**Cause.** A successor knows only that [the kernel's size](../settled-sizes.md) is between zero and a bound. Its first raise missed the inode lock, and so counted that whole range as passed: any write might be an append.
The next successor did the same with no raise, because its record did not tell possible sizes from passed ones. Only a settle clears passed sizes, and nothing asked for one.

**Fix.** A raise asks the kernel for its size unless that is known, and passes nothing below it. The record lists the passed sizes separately, with those of a raise in progress.
An ambiguous write at a passed size starts a settle, which waits for the writes in flight and then clears those sizes.

**Cost.** That settle can hold up the file's next write for 0.25 s.

**Test.** `test_a_successor_refuses_no_write_inside_a_file_of_unchanging_size` and the test before it in `testing/regressions/test_remembered_size.py`,
and `a_successor_takes_no_possible_size_for_a_passed_one` in `crates/mount/src/kernel/tests.rs`.
