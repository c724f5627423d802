# A pause went on stopping threads after its end, even those of other programs

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** Chaos with seed 185712 froze two mounts on an overloaded machine. Their supervisors grew to 2,700 threads each, and were seen to trace each other and another lab's process.
Until that lab was taken down, servers of other tests fell silent and three asynchronous reads gave `EINTR`, although those tests could not see its mounts.

**Found by.** Repeated runs of the regression tests.

**Cause.** A tracer lists its process's threads, and seizes one after another. It looked for the end of its pause only after the whole list, and never checked that an ID still belonged to that process. The machine reused each ID every 11 s.
A look at a process that is blocked now and then starts a new hold each time, and the tracers of one process wait for each other, so they can pile up.

On a lab, a tracer went on for over 10 s after its pause, with a debugged process of 2,000 threads. The rest is inferred from the code: the lab's logs were not kept, and the pile was not reproduced.

**Fix.** Before each attempt, a tracer checks that its hold lasts, and that the thread is in its process (`mount/src/fuse/paused/hold.rs`).

Each job of `scripts/test` now has a mount namespace of its own. A pause holds any process that can see the mount and is slow to inspect, so one test's pause could stop another's servers.

**Cost.** A pause reads one more file of `/proc` for each thread.

**Not examined.** Nothing keeps the supervisors of two mounts on one host from holding each other, if each is slow to inspect. A hold also knows its process only by its ID, which a pause checks every 50 ms once it has begun.

Six of those labs at once, with the fix, made pauses last 55 to 128 s, and a machine of 32 cores stalled until they were ended. That is not traced. A process that cannot be traced gets `SIGSTOP` for each thread at each poll, which may be the cause.

**Test.** `a_tracer_whose_hold_has_ended_seizes_no_thread` and `a_tracer_spares_a_process_that_has_been_given_its_id_for_a_thread` in `crates/mount/src/fuse/paused/hold.rs`.
