# A log that 3,000 hosts append to overloads meta, which then expires live hosts

**Status:** open. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** 3,000 mounts trained on 240 servers with saturated links, and each appended to one log every ten seconds. Training did not finish in either of two runs.
With meta on its own machine, the volume's thread was 100% busy, 2,858 calls were waiting, the mean append had taken 10 s, and 936 live hosts' sessions expired at once. Reads of other files stopped too.
With meta beside etcd and the manager, the leaders also handed over six times in a minute. Appends of expired hosts, and one read of the log, then gave `EIO`. No byte was wrong.
The job passed with 500 mounts that appended every second, and with 3,000 that only had the log open.

**Found by.** [The main job on separate machines](../where-the-time-goes.md#what-broke).

**Cause.** Inferred from the code and from a profile of 12 s, taken as the load eased. Its samples were in `Volume::attempt`, `await_expired_sessions`, `tick` and library code whose callers are unknown.
Every 25 ms, `tick` attempts each waiting call again, and an attempt can go through all the writers of all files. So the work can grow as the square of a log's writers, once a slow chain makes their calls wait.
The scans are `shares_a_file` and `has_stake` in `sessions.rs`, which look up every writer's session, and those of the backlog in `Volume::order`.
The hosts' polls then go unanswered.
A leader whose machine is saturated also looks [cut off](../cut-off-leaders.md), and each handover takes the load to the next one.

**Fix.** None has been built. Wake only the calls whose time has come, index the writers by client, and expire nobody for a silence during which the leader itself was behind. Until then, give each few hundred hosts a log of their own.

**Test.** None, because it has been seen only on hundreds of machines, and has not been reproduced on one.
