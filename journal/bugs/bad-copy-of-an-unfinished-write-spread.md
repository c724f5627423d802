# After an outage, one drive's bad copy of an unfinished write replaced two good copies

**Status:** partly fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** All three servers stopped when only the head had staged an overwrite, and the head's copy of that write was corrupt. After the restart
the blocks gave `EIO` on every drive, including synced bytes beside the write. If the write covered whole blocks, its `fsync` even succeeded.

**Found by.** An outside tester of drives and chains.

**Cause.** The head had the newest version, so it took over, and committed its orphan without reading it. The others then copied that version with its lost blocks, in place of their own.

**Fix.** When a drive is opened, it reads the blocks that each orphan has changed. If one is bad, the drive draws a new continuity token, so that it cannot bring a chain back alone.
Commits are recorded lazily, so the write may have been acknowledged, and cannot simply be dropped. A member that is about to commit it asks every drive that has a copy of the chain. It drops the write only if

- those drives cannot supply the bad blocks between them,
- none of them has committed it, and
- an heir has the version before it, but never staged it. An heir has every write that was acknowledged or read.

Otherwise it commits the write, and blocks that nobody has give `EIO`. While the chain is unproven, the manager keeps the heirs until every replica is up, so that all are asked.

**Cost.** Opening a drive reads the writes that were in flight, which was not measured. If such a drive is a chain's only survivor, the chain waits for `catena trust`.
A write that is corrupt wherever it is staged, and that all other members have lost, now reads as the old data instead of `EIO`, like any write that every member has lost.

**What remains.** The bad copy is still committed if no heir can answer: they run the previous release, or are down when an operator trusts the drive, or the member restarts after they are dropped and before it has their answers, for which it waits up to 15 s.
The same holds if the damage came after the drive was opened, and the write is then committed on that drive alone.

A tester who attacked the fix found a case that it has made worse. A synced write is corrupt on one drive and lost on a second, and an operator trusts those two while the third is away.
The write is then dropped with no alert, although the third drive has it. Before the fix, it was repaired when that drive returned.
We could drop a write only when every heir has answered. But the first bug would then be back whenever a third drive is gone for good, although the other two are current and the operator was right. So we kept the fix.

**Test.** `testing/regressions/test_damaged_orphans.py`. Its last four tests are expected to fail. They show damage after the drive was opened, trust while an heir is down, a restart during the check,
and the case that the fix has made worse. None shows heirs that run the previous release, which CI does not have.
