# An upgrade with many open files failed appends, and killed jobs

**Status:** fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** A host had 60,000 logs open, and `catena remount` succeeded. From 15 s later, appends gave `EINTR` for over a minute, and `SIGXFSZ` killed the processes that had a limit on their files' size.

**Found by.** An outside test of the mount on a busy host.

**Cause.** A successor kept its predecessor's deadline until it had visited every open file, one after another, with calls to meta for each. After 8 s the supervisor took it for dead, and inflated every size. It can hold back the appends to only 1,024 files.

**Fix.** Meta makes a successor the follower of its predecessor's files, and sends it the size notices that were unanswered. So writers go on waiting for the host, and a successor moves the deadline once it has joined and answered those notices (`crates/client/src/session/first_notices.rs`).
Joining alone is not enough, since meta gives up on a notice if successors keep dying.
A takeover also causes a notice for each file that was being written. Those counted too at first, so after [a crash with 6,000 mapped files](crash-with-many-modified-files-hangs-the-mount.md) the supervisor still acted.
The visit goes on in the background, on up to 32 threads, which also lower the sizes after a real inflation.

**Cost.** A host with tens of thousands of open files has up to 32 calls to meta in flight after a takeover or an expiry.

**Test.** `test_a_successor_that_is_slow_to_visit_its_files_is_not_taken_for_dead` and `test_a_successor_that_is_slow_to_answer_its_takeovers_notices_is_not_taken_for_dead` in `testing/regressions/test_many_open_files.py`.
