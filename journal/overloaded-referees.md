# When meta is late, thousands of hosts overload the six servers that extend leases

**State.** The extensions of leases, and so this bug, are only in commit `900dbf0b`, which was never released.

**How it showed.** While [meta was overloaded](bugs/log-of-thousands-of-hosts-overloads-meta.md), all 3,000 mounts began to ask for extensions within ten seconds, and nearly all then logged that the same six storage servers did not answer.
Those had one core and a link of 100 Mbit/s. Their cores had no idle time, mostly because of the VMs' tunnels and stolen time. The manager took some for dead and demoted others.
In a second run it took 14 servers for dead in three minutes, and up to two chains at a time took no writes. Everything healed once the job had stopped.

**Found by.** [The main job on separate machines](where-the-time-goes.md#what-broke).

**Cause.** Inferred: the logs do not name the referees. Every host asks [every member of the first two chains](leases-through-outages.md), at the same moment, mostly over a new connection, and again 200 ms after a failure.
When the manager replaces a referee, its successor gets that load. Larger servers may well bear it, which has not been tried.

**Fix.** None has been built. Spread the hosts over more sets of referees, connect to them beforehand, and back off at random.

**Test.** None, because it takes thousands of hosts, and servers with little processor time.
