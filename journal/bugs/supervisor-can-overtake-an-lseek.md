# The supervisor's inflation could overtake the answer to an `lseek`

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Over io_uring, `lseek` once gave 2^62 just after a frozen serving process had woken. That may have been [another bug](lseek-gave-the-inflated-size.md). It has not been seen with the default transport since that fix.

**Found by.** Reading `inflate_if_due` in `crates/mount/src/fuse/followed_nodes.rs`.

**Cause.** The supervisor fails the claimed request, and then takes a sleeping caller to have left its call. But while the kernel is copying the answer, the request can no longer be failed, and its caller still sleeps.
So the answering thread must lose its core inside that `write`, just as the supervisor inflates. A process that has woken moves the supervisor's deadline only every 100 ms, and can answer before it has.

**Fix.** The claim names the answering thread until its answer has left. The supervisor waits while that thread lacks a core or is blocked in the kernel, and only then looks at the caller.
A thread that is stopped or frozen is outside the `write`, so it delays nothing.

**Test.** `an_inflation_waits_for_a_thread_that_may_be_sending_a_claimed_answer` in that file. No test can hold a thread inside that `write`, so this one blocks it in `vfork`.
