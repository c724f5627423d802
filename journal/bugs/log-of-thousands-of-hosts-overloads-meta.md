# One failed write to a log of 3,000 hosts stopped the whole volume

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** 3,000 mounts trained on 240 servers with saturated links, and appended to one log. From the second in which one of meta's writes to the log stalled, almost no call on the volume was answered, for 44 and 76 s.
Meta [expired up to 1,421 live hosts](meta-blamed-hosts-for-its-own-backlog.md), whose appends gave `EIO`. No byte was wrong. A crowd's `mkdir` of one name held up all calls for 1 to 6 s in the same way.

**Found by.** [The main job on separate machines](../where-the-time-goes.md#what-broke). An outside test on 91 machines traced it.

**Cause.** The log's repair recalls every appender's lease. Each attempt at each waiting append walked all the holders, and each release, like each tick, had every waiting call attempted again. So the work grew with the cube of the number of hosts.
[A scan of all write leases](stall-made-every-call-scan-all-write-leases.md) then kept meta stalled.

**Fix.** Meta indexes the holders that it has yet to recall, so each is recalled once, and an attempt stops at the first that is left.
Calls that wait on a file for the same reason stand in a queue, in the order of their arrival, and only its first four are attempted again (`meta/src/volume/queues.rs`). That covers recalls, jobs, appends, locks, sizes and followers.
The rest of a queue is swept twice a second. Calls that wait for room, for a snapshot or for silent hosts are still attempted at every tick.

**Cost.** A call that is behind four others, and ends by a time limit of its own, can end up to 0.5 s late.

**Test.** `a_log_is_repaired_under_a_crowd_of_appenders` and `a_crowd_makes_one_directory` in `crates/meta/src/volume/tests/crowds.rs`. The tests there count meta's steps for each of 300, 3,000 and 12,500 clients: 47, 46 and 46 for the repair.
The fix has not run on separate machines. On one, with 800 Python clients, a bystander waited 1 s after the stall, against 42 to 71 s before. A later run with a release build did not show the bug either.
