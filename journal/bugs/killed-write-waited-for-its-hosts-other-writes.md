# A killed write waited for its host's other writes

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** Two threads of one host were writing to a shared file while its chain was down. One was killed, and did not return until the chain did.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A killed write returns only once [it cannot overtake a later call](killed-writers-change-lands-late.md). For that, meta recalled every mode on the file, including
that of the writer's own host. That host could not release its mode while the other write was in flight.

**Fix.** The host first stops new calls from using its mode, and meta then waits only for the other hosts. A write that is already in flight is no later call.
Whoever is giving up that mode then finishes doing so, even if it is killed too.
The killed write [still waits](waiting-callers-cannot-be-killed.md) for other hosts' writes in flight.

**Test.** `an_interrupted_write_does_not_wait_for_its_hosts_other_writes` in `crates/catena/tests/files/progress.rs`, and the test after it.
