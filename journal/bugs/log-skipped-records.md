# A shared log skipped records in the middle of one writer's sequence

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** One descriptor appended records 0 to 8, and the log ended up with 0, 1 and 8. Records 2 to 7 had been lost to full drives, and the meta leader had died while record 8 was on its way.

**Found by.** An independent review of the write path.

**Cause.** Meta refuses an append that follows a lost one only while it remembers the loss. The client forgot its lost records as soon as it heard of the loss, so it listed none for a new leader, and let the same leader forget them too. It then sent record 8 again.

**Fix.** Lost records stay in flight, and are listed in each join, until meta has answered every append that began before the client heard of the loss.
Appends through a new descriptor wait until then. A new leader drops every record that follows a lost one in a join, so they would otherwise be lost too, with a second `EIO`.

**Test.** `test_an_append_on_its_way_does_not_follow_lost_records` in `testing/regressions/test_stalled_calls.py`.
