# Logs that go on

**State.** Appends that go on are in the product. The rename, and meta's part with its tests, are only in commit `900dbf0b`: they let a checkpoint that is built with `O_APPEND` be published with bytes missing.

**Summary.** A log had the rules of a checkpoint: once it had lost a write, its descriptor failed for good, and the file could not be renamed. A job cannot open its standard output again, and a restarted program could not rotate its old log.
Now the client and meta know whether the lost writes were all appends. If so, one append fails and the later ones work, and the file can be renamed. Every sync still reports the loss, and all other files keep their rules.

**Problem.** See [the bug](bugs/log-fails-for-good-after-a-pause.md). Appends already went on after a lost lease, but not after a crash of the serving process or a remount.

| Option | Verdict |
|---|---|
| Make small writes durable within half a second | Built in 3c45cc8b. It narrows the loss but does not end it, and 1,000 private logs took 2.0 cores, not 0.6. |
| Let every rename fail once, as a directory's does | A retry loop would publish a checkpoint that lacks bytes. |
| Take any write at the end of a file for an append | That is how checkpoints are written. |
| **Only writes at the end, through a descriptor that appends** | Chosen |

An owner already tells meta before it buffers. It now says `Appends` or `Writes`, and asks again before the first write of another kind. Meta keeps the worst kind that has been lost since the last report.
Lost stores to a mapping count as `Writes`. The client keeps the same facts for its own rename, and saves them for its successor. Where either does not know, the file is no log.

A `link` still fails, since programs publish files that way and do not rotate them.

**The stored field.** `SyncState` cannot gain a field, but had an unused one, in which early builds stored a serial no higher than `dropped`. A value above `dropped` now means that only appends were lost.
Old records thus need no conversion, and any later loss voids the mark by having a higher serial. It needs format level 7, because 0.3.0 does not record lost stores on top of an unreported loss.

**Cost.** A checkpoint that is built with `O_APPEND`, and renamed without a sync, can be published with bytes missing. Its writer's `close` and every next sync do fail. The changelog has this as an upgrade step.
After a remount, a log that has had a loss fails one more append. A log takes one more recovery record while it has unsynced appends. No call to meta is added for a file that is only appended to.

`crates/meta/src/volume/tests/logs.rs` draws losses of each kind, with failovers and reports, and compares each rename, link and sync with a model. It finds the planted bugs `EarlierLossForgotten` and `LostStoresTakenForAppends`.
