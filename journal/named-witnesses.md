# Named witnesses

**Summary.** Drives record how far a volume's log has come, so that an etcd which has lost its last writes is refused. Any drives used to do, so a new leader could not know whom to wait for, and
[served the old copy](bugs/old-copy-is-served-while-its-witnesses-are-away.md). The store now names up to five. Half record each change, and more than half are heard after a restart of the store.
The leader replaces a silent witness after 2 s. A commit still waits for three drives, or for two in a cluster of three or four.

## The list is in the store that it guards

An old copy names old witnesses. So a change of witnesses is followed by a commit, which a quorum of the former ones record too. Every copy from before then is shown up by the drives that it names.
Keeping the list in the manager would not help, because its store is usually the same etcd.

A witness is a drive, and not a server. An emptied drive has a new identity, so it cannot answer for what it has lost. A drive records a position before it is named, so one that has none has been damaged, and is not heard.
A drive that has been replaced or forgotten can never be heard again, so a running leader may count it as having recorded. That lets a volume heal without an operator after two of three drives are replaced.

## What the simulator found

`crates/meta/src/drive_witnesses/simulation.rs` runs 10,000 seeds, and catches thirteen planted bugs.

- With random servers away after the rollback, it passed, and missed a planted bug. Once it kept away exactly the servers that knew of the loss, it caught that bug, and a real one at seed 201.
- The real one: a leader is frozen, its successor commits, and etcd goes back to the first leader's term. The first leader must hear the witnesses again. While it waited, it replaced the silent ones, and then had heard enough.
  It now changes no witness until it has heard them.

Two rules were missing from the first sketch. A new leader may inherit a change that no witness has, so it records its position before it answers. And a leader asks again after a gap in its renewals during which etcd may have restarted.

## Three servers

If two of three servers stop at once, either the third may go on alone, or the other two may later vouch for the store without it. It cannot be both, since those two cannot tell the cases apart.

| Option | Result |
|---|---|
| Always two of three | Changes waited for as long as the two were away. So did reads of a file whose writer had to return its lease. Seven existing regression tests of a chain's last copy failed or hung. |
| Also let changes pass whose loss is harmless | Hosts could mount, and read closed files. Six of those tests still failed, because one change that waits holds up all later ones. It is kept, for clusters that lose three of five. |
| One to write, and all three to hear | Not built. The failure of one machine with etcd's leader and meta's would stop the volume. |
| **One is enough while the manager has not heard the others for 5 s** | Chosen. A server knows from its own heartbeats that it may have been counted so, and then does not vouch. One machine's failure leaves two that can. |

The price is that a cluster of three needs all three witnesses, or `catena trust`, after both survivors have restarted or been without a manager for 4 s. After a power cut its chains need that anyway.
With five witnesses the same rule would make every restart of a large cluster wait for all five, so it is not used there.

## Cost

The median of 500 `mkdir`s on a lab of six servers, in ms, in three alternating runs. Both builds were development builds, on two cores of a heavily loaded machine, so only large differences would show.

| Store | Before | After |
|---|---|---|
| Embedded | 6.9, 7.4, 7.2 | 5.6, 7.4, 7.7 |
| etcd without TLS | 5.2, 4.0, 6.0 | 6.0, 3.7, 5.2 |
| etcd as a new lab has it, which now includes TLS and access control | 8.5, 7.0, 6.1 | 7.4, 10.2, 8.6 |

## What remains

- Below format level 5 nothing is stored, since the previous release would record elsewhere. A server then still asks every storage server, and waits only for those that are up or that chains wait for.
- A leader that reaches etcd but not its witnesses used to carry on. It now resigns if the manager hears those servers and there is a standby.
- Many tests of clients freeze every storage server to hold a write in flight, and expect meta to commit meanwhile. Eight of the first hundred library tests hung. No safe rule allows that:
  witnesses that were all absent cannot tell it from a power cut. So each such test asks for meta's hidden flag `--unsafe-skip-silent-witnesses`.
  At first whole suites had it, which took about 630 tests off the default settings for the sake of about 50. [Most of those turned out not to need it](steady-ci.md#the-safeguard-that-tests-switch-off).
