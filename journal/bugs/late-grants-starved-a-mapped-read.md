# A load from a mapping never ended while commits were slow and other hosts wrote the file

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** On four cores that also compiled, two mounts' loads from one file made no progress for 20 to 114 s. Two other mounts passed its ownership between them every 3 s meanwhile.
With each of meta's commits delayed by 0.3 s, a load starves on an idle machine, also in release 0.2.0.

**Found by.** `catena-test chaos`, with seed 626423.

**Cause.** A reader's lease is granted just after the last writer's has ended, so the reply waits for that commit. The next writer's recall is sent at once.
The client let a recall wait only 50 ms for its grant. It then gave the lease back, discarded the grant, and asked again, with the same outcome.

**Fix.** Once a grant has come too late, the next recall waits up to twice as long as that grant was late (`client/src/late_grants.rs`). The limit is 4 s at first, and doubles.

Two other ways were considered, and not built. Meta could hold the recall back with the grant, as it does for an owner. But a session's notices are sent in order, so a stalled commit would delay those of other files, and a slow host would still starve.
The recall could always wait for long. But after a lost grant that wait is in vain, and holds up the writer.

**Cost.** A writer can wait until a slow host's second grant has arrived. The first grant is still lost.

**Test.** `test_a_load_ends_while_commits_are_slow_and_other_hosts_take_turns_at_writing` in `testing/regressions/test_late_replies.py`.
