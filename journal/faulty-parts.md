# Faulty parts: hung drives, bad links and cuts

**Summary.** A drive that hangs, or a link that loses packets, could stall the job for as long as the fault lasted,
because its server still sent heartbeats. Now one rule covers every such *part*: a drive, a server's link, or the path
between two servers. When traffic waits on a part, that part and a few of its peers each move 4 MiB at the same moment,
which we call a *trial*. A part that is four times slower for two seconds is taken out of service, its replicas are
rebuilt elsewhere, and it returns only after passing such trials. Under the training benchmark, no call waited longer
than 5.0 s in 27 runs of nine faults on one machine, with drives in memory, or 5.2 s on ten machines. Comparing speed
alone missed a lossy link among saturated ones, and once let a lossy path stall a write for 7.1 s, so trials now
[compare packet loss too](lossy-links.md); the figures here are from before that.

## How we knew

A review of `c411024` reproduced these. The figures in this table are the review's.

| Fault | What happened | Why |
|---|---|---|
| 30% packet loss on one server | A 4 MiB write took 27 s, and the server stayed | Only complete silence counted against a link |
| A link at 10 Mbit/s | The server flapped between down and up | Once its chains were gone the link was idle, and one heartbeat readmitted it |
| A cut between two servers on full links | Overwrites stalled for 17 s | The manager could only wait longer, to tell it from congestion |
| A hung drive beside a dead server | Its chains never wrote or repaired again | A slow member never left a chain of two |
| A hung replacement drive | Repair never ended | A joiner gets no clients' writes, and only those raised suspicion |
| A demoted drive | 31 of 64 chains stayed on two copies for minutes | They waited for it as for a server that restarts |

Slow drives and cuts had separate code, each with its own idea of when to take a part out and when to let it back. Neither replaced anything.

## Options

Only the last was built. The others were rejected on the evidence given.

| Option | Verdict |
|---|---|
| Evict whatever makes a write miss a deadline | No. On overloaded links healthy 4 KiB overwrites took up to 30 s, and a late write accuses three servers |
| Evict by the share of packets lost | No. Healthy full links lost 30 to 60% of connection attempts (below), as many as the bad cable. [Comparing the share with peers](lossy-links.md) came later |
| Every server pings all its neighbours all the time | No. At 240 servers that is 57,000 pairs, and pings are quick on a 10 Mbit/s link once it is idle |
| Readmit on a timer that grows | No. Cuts used to, and every return to a path that was still cut stalled writes again |
| **Symptoms from real traffic, verdicts from simultaneous probes** | Chosen. It extends what [already worked for slow drives](slow-disks.md) |

## The design

The header of `manager/src/planner/progress/mod.rs` describes the stages. These were the decisions.

- **A symptom may be a false alarm, because it only starts a trial.** The symptoms are a drive whose writes lag, work
  that waits with nothing finishing, late heartbeats, late transfers to a neighbour, and a neighbour's silence. Each is
  compared with the median part.
- **The peers that a suspect is compared with (the *controls*) move their data at the same moment as it does.** Each
  such transfer is a *probe*. Drives used to be compared with results up to 3 s old.
- **A link is probed by two of its neighbours**, since its own reports are the ones that get lost. The two also probe each other.
- **A stalled member leaves even a chain of two**, if a healthy member remains and a spare exists. The chain could not write anyway.
  The member becomes an heir, as a dead one does, and its copy stays on the drive until the chain is whole. A merely slow member
  stays until its replacement has joined.
- **Spares are taken after five seconds**, not the ten minutes allowed for a restart. A part that recovers sooner copies only what it missed.
- **Readmission takes three good trials in a row**, and twice as many after each relapse, up to 96.
- **Clients read from other members** as soon as a trial shows a part falling behind, which is before any verdict.
- **Budgets** limit how many parts are out at once: a quarter of the drives and a sixteenth of the links if stalled, but at least two.

One shortcut remains from the old code. If two servers both reach the manager quickly and one hears nothing from the other, they are
parted without a trial. That keeps a clean cut under 3 s.

## Measurements

`testing/measure/partial-failures --seconds 20`: six servers of two drives in memory, the main job at 0.3 GiB/s, and twelve threads that overwrite and
sync 1 MiB. Three runs each, on a 32-core machine with a load average of 100 to 330. No call failed, and every byte was checked.

| Fault | Longest overwrite, s | Longest read, s | Named in the status, s | All copies back, s |
|---|---|---|---|---|
| 30% loss on a server | 3.4, 3.6, 3.7 | 0.6 | 3.8 | 9.0 |
| The same beside a dead server | 4.0, 5.0, 4.8 | 0.9 | 5.2 | 5.4 * |
| 30% loss between two servers | 4.3, 4.5, 4.9 | 0.2 | 5.3 | 10.2 |
| A link at 10 Mbit/s | 3.6, 3.6, 3.6 | 1.5 | 3.7 | 9.5 |
| A cut between two servers | 1.7, 1.9, 1.8 | 0.3 | 2.2 | 7.3 |
| A hung drive beside a dead server | 3.1, 2.8, 2.8 | 0.9 | 3.6 | 3.6 * |
| A hung replacement drive | 1.9, 2.1, 2.0 | 0.2 | 4.9 | 10.0 |
| A drive at 5 MiB/s | 2.2, 1.9, 2.1 | 0.2 | 2.8 | 7.8 |
| A killed server, for comparison | 2.0, 1.9, 1.9 | 0.2 | 2.2 | 2.2 * |

The last three columns are the worst of the three runs. \* Until every chain takes writes. Chains then wait ten minutes for the dead server.

On ten virtual machines (eight servers, started by `testing/measure/machines`), one run each. Their network is slow and varies between runs.

| Links | Fault | Taken out after | Longest overwrite |
|---|---|---|---|
| Not limited | One server loses 30% of what it sends | 7.7 s | 4.4 s |
| Not limited | Then a second is held to 10 Mbit/s | 4.5 s | 5.2 s |
| 200 Mbit/s, with more demand than they carry | A cut between two servers | 4.5 s | 3.9 s |
| 80 Mbit/s, heavily overloaded | None, for 73 s | Nothing was | 30 s |
| The same | A cut between two servers | 3.9 s | Lost among the above |
| 200 Mbit/s, with more demand than they carry | One server loses 30% of what it sends | **Never** | **7.0 s**, and 7.9 s once a second server was held to 10 Mbit/s |

Nothing healthy was taken out by `testing/measure/full-links` with [24 servers and 48 mounts](full-links.md), and `testing/measure/outages saturated` on four cores
changed no chain in ten minutes. `testing/measure/slow-disks one-slow` gave 1.08 and 1.09, as before. With Prometheus scraping every 2 s, `CatenaPartFaulty`
named a lossy link after 6.6 s and a hung drive after 5.9 s.

The simulator has hung drives and bad links among its random faults. Some seeds instead have one fault that lasts, alone or beside a dead
server, and check the 6 s limit, the replacement, and that nothing leaves when all drives slow down alike. They catch five planted bugs.

## What full links did to the first version

The first version (`82b9cf8`) passed every test on one machine, including `testing/measure/full-links`. On virtual machines capped at 80 Mbit/s it
parted dozens of healthy pairs in four minutes. It took a probe that had moved nothing for proof of a cut, on the guess that eight connections
cannot all fail. But they were opened at the same instant. We then tried to connect every 100 ms between two healthy servers (X is a failure):

    0000000XX0X0X0X01000X0X0000XX0X0X0XXXXXXX000000000000X0000X0000X0000 ... 1XX1XX1XXXX1X11110X1100X111XX1X1XXX1XX1

Between 30 and 60% failed, in runs of up to 0.8 s. So loss alone does not say whether a link is faulty, and a probe's speed on a full link is luck.
Now a cut means that none of forty attempts in two seconds succeeded, while both ends reached a third server. A path between congested
servers is asked for nothing more. Controls that moved little decide nothing, and a link that carries a quarter of its peers' rate is excused.

A second guess was also wrong: that a part which matches its controls has recovered. An idle 10 Mbit/s link matched two full ones, and
was readmitted. Readmission now needs a probe that finishes.

## Limits

- Speed does not reveal a lossy link among full links: its probes move about 2 MiB/s, and so do those of its peers. [Its retransmissions do](lossy-links.md).
- A chain that is down to one member refuses overwrites until its second copy is rebuilt, which takes as long as the chain is large.
  New chunks go to other chains meanwhile. We kept this on purpose. The second copy already starts at once and does not
  yield to clients. Acknowledging a write that the member and a half-filled joiner hold would make the absent members' copies stale, and the
  loss of that one member would then lose acknowledged data. A client could instead move the chunk to another chain before it changes it. That is not built.
- A cut is found only when a write has to cross it.
- Verdicts live in the manager's memory. After a failover a faulty part must be caught again, and its count of relapses starts over.
- Clients report nothing. A link that is bad only between one host and one server is left to that host, which [goes around it](bugs/some-partial-faults-stall-without-limit.md).
