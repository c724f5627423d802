# An asynchronous read can end early behind a starved caller, or after its host's own snapshot

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Neither case has been seen on a lab.

**Found by.** Reading the supervisor's inflation, and the snapshot's wait for followers.

**Cause.** While the serving process is frozen or dead, [the supervisor inflates a file's size](../inflating-from-the-supervisor.md) only after the file's last answered caller has run. If that thread gets no core for a lease, `sendfile` and asynchronous reads end at the old size.
And a snapshot waits for every follower but its caller's host. That host can see an append that has not returned in the snapshot, and then find the end of the live file before it.

**A possible fix.** Skip a claim whose caller has left its call. Raise the caller's own sizes before a snapshot returns.

**Test.** None yet, because each needs a thread to be held at one point in the kernel.
