# Leaders handed over for three of 3,240 users

**Status:** fixed. **Kind:** broken promise. **Area:** hangs and stalls.

**How it showed.** With 3,000 mounts and no fault on the leaders, meta handed over three times and the manager four. Three of those were for 3, 4 and 10 users, and each stalled everybody else. In the case that was traced, the leader's link was dropping packets.

**Found by.** An outside test on 91 machines.

**Cause.** A standby [bid](../cut-off-leaders.md) as soon as one user with a clean link to it had missed one of the leader's answers.

**Fix.** While under 1% of the users are stranded, a client counts only once it has not reached the leader for 2 s. A server still counts at once, since its chains wait for it. So a longer loss, or a brief one between the leader and a server, can still cause a handover.

**Cost.** In a cluster of over 100 users, a host that alone is partitioned from the leader waits up to 2 s longer for the handover: an estimated 4 to 6 s in all.

**Test.** `a_few_clients_among_thousands_are_stranded_only_if_that_lasts` in `crates/store/src/handover.rs`. The fix has not run on separate machines.
