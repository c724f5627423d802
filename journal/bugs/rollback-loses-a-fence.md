# A chain that resumes from an older copy loses a fence, and the fenced write lands

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** A host was cut off during a write to a shared file, and was fenced. The chain resumed from a copy that lacked the fence.
Another host wrote the whole chunk anew and synced it. When the first host's link healed, its `write` failed, but its bytes replaced the synced ones.

**Found by.** Tests of drive faults and of `catena trust`, on a lab.

**Cause.** Only `catena accept` asks for a new fence (`meta/src/volume/doubts.rs`), but a whole overwrite ends the doubt too.
A shared write is retried under any chain version (`client/src/write/shared.rs`).

**Fix.** A shared write uses only the chain versions that its host learned while it had the lease, as a buffered write does, and fails once the lease is known to be lost.
A punch and a direct append still rely on the fence alone. Neither has been seen to land.

**Cost.** A shared write whose chain changes while its host's session has expired waits for meta.

**Test.** `test_a_fenced_hosts_write_does_not_land_after_the_chain_has_lost_the_fence` in `testing/regressions/test_changes_in_doubt.py`.
