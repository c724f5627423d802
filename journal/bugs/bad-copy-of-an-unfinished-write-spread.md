# After an outage, one drive's bad copy of an unfinished write replaced two good copies

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** All three servers stopped when only the head had staged an overwrite, and the head's copy of that write was corrupt. After the restart
the blocks gave `EIO` on every drive, including synced bytes beside the write. If the write covered whole blocks, its `fsync` even succeeded.

**Found by.** An outside tester of drives and chains.

**Cause.** The head had the newest version, so it took over, and committed its orphan without reading it. The others then copied that version with its lost blocks, in place of their own.

**Fix.** A member reads the blocks that an orphan has changed just before it commits it. If one is bad, it keeps both versions, and asks every holder that the manager names, including those that are down.

- It commits if the drives can supply the bad blocks between them, or one has committed the write, or none could show that it was never acknowledged.
- It drops the write if a holder that has every acknowledged write never staged it, and either that holder has proof that it lost nothing, or all holders have answered.
- Otherwise it waits. `catena status` names the drive, `fsck` lists the file, and `catena forget` ends the wait.

A drive also verifies its orphans when it is opened. If one is bad, the drive draws a new continuity token, so that it cannot bring a chain back alone.

The first fix had only that check at opening, knew the heirs only from memory, and decided after 15 s with the answers that it had. It missed damage that came later, a drive that returned after `catena trust`,
and a restart during the check. It could also drop a synced write that an absent drive had. [The journal](../damaged-orphans.md) has the options.

**Cost.** While an orphan waits, its chunk is not served, and its chain has one member and takes no writes. If another replica has yet to be compared, the chain serves no reads either.
A write that is corrupt wherever it is staged, and that all other members have lost, reads as the old data, like any write that every member has lost.

**Test.** `testing/regressions/test_damaged_orphans.py`, and the model in `crates/chain/tests/scenarios/orphans.rs`, which catches three planted bugs.
