# A failed sweep kept a dead writer's chunks for five minutes

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** `full_drives_are_reported_lose_nothing_synced_and_can_be_emptied` failed once, on two cores beside a saturated disk. It deleted the file that had filled a drive,
and the space had not come back after 90 s. The logs did not say why. Freezing the server for a few seconds gives the same result every time, so we infer that a call to it had timed out.

**Found by.** A test that failed on a busy machine.

**Cause.** No layout names the chunks of unsynced writes, so meta sweeps the chains for them when their writer is lost. If a call of that sweep took over 3 s, it was not repeated.
The chunks then waited for the next sweep of the whole volume, five minutes later.

**Fix.** Meta remembers the chains on which a file's sweep has failed. It sweeps each for the whole volume as soon as the chain takes writes, until that succeeds.
A write that lands after the sweep still waits for the next sweep of the volume. The test at first left such writes on their way, and so failed about one run in 40.

**Cost.** Those chains' indexes are read once more, within the sweep's limit of 100,000 chunks a second.

**Test.** `a_dead_hosts_unsynced_chunks_are_freed_although_their_server_was_frozen_during_the_sweep` in `crates/catena/tests/files/faults.rs`.
