# Hosts that keep failing and returning

**Summary.** Each poll renewed a session's lease. So a host that came back for a moment every few seconds, too briefly to answer a recall, [held up other hosts for ever](bugs/host-that-keeps-failing-holds-up-calls.md).
Now a session that returns from a silence while another host waits for it is *on probation*. It gets its notices at once, but its lease is renewed only after it has been heard steadily for a second.
If it falls silent first, it expires when its old lease ends. In simulated time, ten patterns of absence each hold up a call for under 13 s.

The code is `meta/src/volume/probation.rs`.

## Options

None of the rejected options was built.

| Option | Verdict |
|---|---|
| Renew no session that owes an answer older than a lease, as for guests | A healthy owner whose flush waits for a chain would lose its writes, and the limit would be 21 s. |
| Refuse the polls during probation | It needs no new field, but the host would get its recall a second late after every short freeze. |
| Put every returning session on probation | A host that nobody waits for would stop reading for longer. |
| **Answer the polls, but withhold the renewal** | Chosen. A host that stays up never expires, however slowly it answers. |

## What can still take longer

- A host that stays up for over a second, and still cannot answer, gets another lease. The steady time then doubles, up to 10 s, for as long as the same call waits.
- A join always renews the lease. So each failover of meta starts the count again, and a mount that keeps crashing has [one lease for all its processes](bugs/crash-loop-holds-up-other-hosts-writes.md), and then the last one's.
- A client of the previous release takes every answer for a renewal, and so is never on probation.
