# Chaos rejected an upgrade that another fault had held up

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** One run failed because `catena remount` gave up, as documented, when calls in flight took over 10 s. They were waiting for a dead
host.

**Found by.** A run of `catena-test chaos` that failed.

**Cause.** Chaos demanded that every upgrade succeed, although another fault can hold calls up for longer than the command waits.

**Fix.** Beside another fault, an upgrade that was refused for that reason is repeated, and must succeed within a minute. The history must show the cause: a call on that mount,
other than a read or a wait for a lock, that was in flight for at least 3 of the 10 s. The upgrade itself holds a call up for 0.6 s at most. An upgrade with no other fault must still succeed at once.

**Test.** `an_upgrade_may_be_refused_only_for_a_call_that_was_held_up_on_its_mount` in `testing/chaos/src/check/stalls.rs`, and chaos itself, when `upgrade` overlaps with the `kill` of another mount.
