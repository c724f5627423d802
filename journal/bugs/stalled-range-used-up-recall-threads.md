# One stalled range lease blocked all of a host's recalls

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** A host had buffered a slice of a shared file whose chains were unreachable, and another host's reads waited for the slice. After 10 s the mount had over 1,300 threads, and a rename of an unrelated file hung until the outage ended.

**Found by.** An independent review of the clients.

**Cause.** Meta repeats the recall of a range every 50 ms. Each copy took a thread from the pool that answers recalls, and waited there behind the first.

**Fix.** A recall that overlaps a publication in progress is dropped, since meta repeats it.

**Test.** `test_a_stalled_slice_leaves_other_files_alone` in `testing/regressions/test_stalled_calls.py`.
