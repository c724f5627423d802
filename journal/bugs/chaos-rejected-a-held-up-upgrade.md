# Chaos rejected an upgrade that another fault had held up

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** One run failed because `catena remount` gave up, as documented, when calls in flight took over 10 s. They were waiting for a dead
host.

**Cause.** Chaos demanded that every upgrade succeed, although another fault can hold calls up for longer than the command waits.

**Fix.** Beside another fault, an upgrade that was refused for that reason is repeated, and must succeed within a minute. Chaos does not check that
this fault is what held the calls up. An upgrade with no other fault must still succeed at once.

**Test.** Chaos itself, when `upgrade` overlaps with the `kill` of another mount.
