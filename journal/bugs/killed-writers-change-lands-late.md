# A killed process's write landed over a later, synced write

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A process was killed while its write to a shared file was held up by 0.1 s of packet loss. Its lock passed on, and the next holder wrote and synced.
TCP then delivered the dead process's write. A large append landed late too, even if the next holder was on the same host.

**Found by.** An independent review of the clients, and the outside check of the promises.

**Cause.** An interrupted write or append returned at once, while its request was still in the network or with a background thread. Meta heard of it up to 250 ms later, and fenced the file only when somebody next asked for a lease.

**Fix.** The call itself now waits, so that its process cannot exit before the change is harmless. That also covers a lock on another file, and a scheduler that starts a successor when the process has gone.
Holding back only the unlock would cover neither. A write that fails tells meta, and returns once meta has recalled every lease on the file: whoever uses the file next waits for the fence.
An append is withdrawn. Meta fails every copy of it, and drops a large record that it has ordered. If it has ordered a small record, it makes later calls wait for that record.

**Cost.** A process whose write or append to a shared file has been sent cannot be killed while its host cannot reach meta. A write also waits for the recall, and so for other processes' writes to that file that are in progress.
A new request, `AwaitFence`, in protocol 8. With a meta server of protocol 7 a write does not wait, and an append cannot be interrupted.

**Test.** `a_killed_writers_overwrite_does_not_land_over_a_later_write_of_any_host`, `a_large_append_that_is_killed_on_its_way_to_the_chains_is_withdrawn` and `a_killed_append_comes_before_later_calls_or_never_lands` in `crates/catena/tests/files/late_changes.rs`.
