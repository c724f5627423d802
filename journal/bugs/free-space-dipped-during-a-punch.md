# Writes were refused while a drive gave space back to its file system

**Status:** fixed. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** Three seconds after a meta server and a host had been killed, a write gave `ENOSPC`. `df` then showed 49 MiB free for 10 s.

**Found by.** The seeded test that fills and empties a cluster, in CI.

**Cause.** A drive allocates space ahead of its writers, and punches it out again, 64 MiB at a time, once it has been unused for 2 s.
During the punch that space counted neither as the drive's nor as free in the file system. A trace of the same test showed the cluster's free space going from 243 to 158 and back to 218 MiB in 0.3 s.
Meta refused at once every waiting write that did not fit the latest figure. The failover supplied both the waiting writes and the idle 2 s.
By the code, a drive could also refuse a chunk that needed the space being punched.

**Fix.** A drive counts space as free while it is being allocated or punched, and a write that needs it waits for the punch.
Meta refuses a write only if it has fitted none of the last 0.8 s of figures, because overwrites cause such dips too. For a preallocated file that time is 2 s.

**Cost.** The first refusals on a cluster that has just filled come that much later. With 2 s for all files, a test that overfills a cluster 15 times took 160 s instead of 121.

**Test.** `space_stays_free_while_it_goes_back_to_the_file_system` in `crates/chunks/src/tests/free_space.rs`, and `a_write_is_refused_only_once_a_shortage_has_lasted` in `crates/meta/src/volume/tests/room.rs`.
