# A read never returned while its file was often touched or reopened

**Status:** partly fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** A read that took 0.3 s never returned while another host ran `touch` on the file ten times a second, or while a process on its own host appended with `echo >>` as often.

**Found by.** An independent review of the clients.

**Cause.** Each of those calls ends the reader's lease. The lease waited 50 ms for reads in progress, and a read whose lease had ended started again, with no limit.

**Fix.** When a read starts again, the lease waits for it for up to twice as long as its last attempt took. The wait is at most 4 s for the second attempt, and that limit doubles with each further one, so a read that is stuck on a dead chain still holds up nobody for long.
A read that meets the end of a shared file must ask meta for the size after its bytes have arrived. Meta does not answer `Locate` under a recalled lease, so the read then asks as `stat` does.

A mapped page was also dropped 2 ms after its read, whether or not the faulting thread had run. That thread then faulted again, and could do so for ever on a busy host.
After a repeated fault, the drop now waits up to 1 s for the thread to get a core.

**Cost.** A call that ends a lease (a first write, a truncate or a change of times) can wait for one slow read on each host that reads the file.

**What remains.** A client with limited credentials still has only 5 s to answer a recall before meta stops renewing its session, so a read of over about 14 s can still starve there.
That limit keeps a hostile client from blocking writers, and meta cannot tell one from a slow reader. Reading in parts would let the read end, but it would not be atomic.

**Test.** `test_a_guests_slow_read_returns_while_its_lease_keeps_ending` in `testing/regressions/test_hostile_clients.py` is expected to fail.
The fix has `a_slow_read_returns_while_its_lease_keeps_ending` in `crates/catena/tests/files/progress.rs`.
`testing/regressions/test_shared_files_under_faults.py` plays the same fault at random, on mounts, and `test_starved_readers.py` has the page fault.
