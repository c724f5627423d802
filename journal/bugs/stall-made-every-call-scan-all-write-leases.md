# After a stall of 2 s, every call scanned all write leases, which kept meta stalled

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** With 3,000 mounts that each had five logs open, the standby led 1.2 s after the meta leader was killed, but calls waited for 22 s, and once for 72 s.
On one machine, a partition of 2.5 s took lookups from 1 ms to 38 and 52 s, for as long as the load lasted.

**Found by.** An outside test on 91 machines.

**Cause.** A host that has just been silent waits for the expired writers of its shared files. Each attempt at each of its calls looked for those among all the volume's write leases, even if no session had expired.
A slow leader made every host look silent, which kept it slow.

**Fix.** Meta keeps the set of expired sessions' shared write leases, which is nearly always empty (`meta/src/volume/forfeits.rs`). The other searches for an expired writer use it too. When a job's hosts expire together, the holders of each of their files are walked once, and not once for each host.

**Test.** `calls_after_a_stall_do_not_pay_for_other_hosts_write_leases` and `all_but_one_of_a_files_writers_die_together` in `crates/meta/src/volume/tests/crowds.rs`.
With the fix, the partition on one machine no longer shows the bug. On 91 machines with 3,000 mounts, appends waited 2.6 s for a killed leader's successor.
