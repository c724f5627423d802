# After its writer had paused, a slice of a followed file waited for the drives

**Status:** fixed. **Kind:** hang. **Area:** writes, locks and syncs.

**How it showed.** A host wrote a slice of a file that another host had open with `O_RDWR`, while the storage servers were paused. If over a second passed between two of its writes, the second one waited for the servers.
It should have been buffered. This was a gap in [an earlier fix](followed-slice-waited-for-the-drives.md), and was never released.

**Found by.** CI, in which that fix's test failed once. A pause between the test's two writes made it fail every time. A tester who attacked the first part of the fix found the second cause.

**Cause.** A host gives up a shared lease that has been idle for a second, and forgot with it where its writers had got to. The next write then looked like the first of a slice, which goes to the drives.
Also, once the file had had no conflict for 2 s, meta recalled the writer's shared lease at each tick, although it had just granted it. A slow write lost three leases that way, and then went to the drives.

**Fix.** The host remembers that for as long as the file is open for writing. While another host has the file open for writing, meta leaves a slice's writer its shared lease for 2 s after each grant.

**Cost.** A slow writer's slice is now buffered like a fast one's, so it too can be lost with its host until it is synced, or for five seconds. The speed was not measured.

**Test.** `test_a_slice_stays_buffered_after_its_writer_has_paused` in `testing/regressions/test_stale_kernel_state.py`, and
`the_writer_of_a_slice_keeps_its_shared_lease_for_a_while_beside_an_idle_writer` in `crates/meta/src/volume/tests/leases.rs`.
