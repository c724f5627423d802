# One machine, four roles

**Summary.** A small installation runs etcd, a manager, a metadata server and a storage server on the same machine. When
the machine with the manager's leader failed, calls stalled for 3.8 to 4.0 s, where 3 s is promised. The new leader
began its wait for the dead storage server's lease only after the election, although that lease had been running out
since the crash. Now leases are timed from the leader's last renewal in etcd, so a successor can work out when they end
without a shared clock. On eight VMs the longest call then took 2.3 to 3.0 s in 15 faults, and 3.3 s in one.

**Problem.** The guide to installing puts etcd, a manager, a meta server and a storage server on each of three machines. When the one
with the managers' leader failed, calls stalled 3.8 to 4.0 s, where 3 are promised. No lab had shown it, since a lab hit one process at a time.
Three waits came in a row: etcd's election, the standby's 0.8 s, and then 2.1 s in which the new leader waited out a lease that its
predecessor might have granted at the last instant. In fact that lease had been running since the crash.

| Option | |
|---|---|
| A shorter lease | Evicts starved servers sooner, at all times, for the sake of a rare failure |
| Count from when the standby first saw the leader's last renewal, plus the 0.7 s for which the leader may act after it | Our first plan. That is 2.8 s at best. And if etcd's leader dies too, the last renewal is often first seen after etcd's election: 3.7 s |
| Have the servers tell the new leader when their leases end | The one that matters is dead |
| **Time leases from the leader's last renewal, and put the leader's clock reading in each renewal** | Chosen |

A leader now grants a lease that ends 2 s after the leader *sent its last successful renewal* to etcd, which is usually
under 0.1 s ago. So a leader that is partitioned from etcd, together with the storage server on its machine, cannot
extend that server's lease, however long it may still act.

The standby needs to know that moment on its own clock. It saw an earlier renewal at a known time, and the leader's
clock readings in the two renewals say how much later the last one was. It adds a seventh for drift. So only durations
are compared, never two machines' clocks. Renewals can overtake each other through different etcd members, so a renewal
replaces only one with an earlier reading.

That makes an early eviction safe. But a new leader also evicted a server only after it had itself observed 1.5 s of
silence. Servers that get no lease already send their heartbeats to every standby, so the standby now records them. A
healthy server is still allowed the same 2.1 s.

| Longest call | Before | After |
|---|---|---|
| Eight VMs, with the servers' two cores half to four fifths busy: power cuts, freezes and cuts of one machine | 3.8-4.0 s | 2.3-3.0 s in 15 faults; **3.3 s** in one |
| `catena-test chaos DIR --overlap 1 --faults machine-kill,machine-pause,machine-cut`, at a load of 130 on 32 cores | | 2.41, 2.64 and 2.43 s |
| The simulator, whose store may be away for 1 s as well; 30,000 seeds | | 2.62 s |

Those runs timed leases from one renewal interval after the renewal, which kept them at a full 2 s. The 3.3 s was a read
at the end of a log that six writers were appending to, when the machine with all three leaders stopped receiving
packets. The eviction came 2.3 s after the partition began. But on those machines such a read takes several round trips
and 0.3 s even with no fault. This one spent 0.35 s before the partition, and 0.4 s after the appends had resumed. We
then removed the extra interval, which saves 0.11 s.

The simulator catches a leader that times leases from the present (`LeaseOutrunsRenewals`). It also caught a standby
that ignores the clock readings, but only at seed 2,231, so a unit test covers that instead. At first the standby
counted a server's silence only from when the old leader had to stop acting. The old planted bug
`InheritedLeasesIgnored` then went unnoticed in 10,000 seeds, because that timeout alone happened to outlast the lease.
We prefer that safety rests on the lease, and that the tests exercise it.

## A cut that ends too soon

Of 49 single faults in a later run (`--overlap 1 --seconds 330 --seed 4`, ten of them to a whole machine), one stalled a write for **3.33 s**.
That cut had lasted 2 s and healed just before the eviction, so no new chain version made anyone send afresh. One server's bytes for the next were
left to TCP, which tries again after 0.2, 0.4, 0.8, 1.7 and then 3.3 s. We made it happen at will by cutting two servers apart for 1.7 to 1.9 s, with the managers paused so that
they could not part them: 3.33, 3.33, 3.35 and 3.34 s. With TCP's wait capped at a second it is 2.70-2.71 s. Linux has that cap from 6.15. Abandoning the lane
instead would work on any kernel, but it is what made transfers on [full links](full-links.md#a-collapse) start over for ever.
