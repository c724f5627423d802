# After a meta failure, a refusal for room could take a minute

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A write that could never fit waited for as long as the manager [withheld](../withheld-room.md) any room, where a refusal is promised within 10 s. No release has this bug.

**Found by.** A review of the fix that began to withhold room.

**Cause.** The manager reported all that it withheld, even the part that the margin and preallocations would take anyway. And each waiting write counted on all of it.

**Fix.** The manager reports only what would become available. A write waits beyond 10 s only while that is enough for every waiting call, taken at its own size.
It is then queueing, like a write behind slow drives. Either kind is refused if the earlier writes stand still for a minute.

**Cost.** If more writes wait than would fit, some that would have fitted are refused too.

**Test.** `only_writes_that_will_fit_wait_over_ten_seconds_for_withheld_room` in `crates/meta/src/volume/tests/room.rs`, and `no_write_is_told_to_wait_for_withheld_room_that_it_could_not_have` in `crates/manager/src/planner/tests/space.rs`.
