# A corrupt unfinished write

**Summary.** After an outage, a chain's only member may hold a staged write with a bad block. Committing it destroys good bytes on the other drives, and dropping it may undo a synced write.
The member now verifies each orphan at its commit, and keeps both versions until every holder whose answer matters has answered or been forgotten.
[Four tests that failed](bugs/bad-copy-of-an-unfinished-write-spread.md) now pass. The price is that one chain can wait for an operator.

## Options

| Option | Outcome |
|---|---|
| Decide after 15 s with the answers so far | The first fix. It lost data in both directions. |
| Store the heirs on the member's drive | Not built. It survives a restart, but an heir may later return as an old copy, and its "never staged" would then drop a synced write. |
| Commit, and undo that if a good old version returns | Not built. Readers may have seen the write's good blocks meanwhile. |
| Let the chain grow while one chunk waits | Not built. Each joiner would have to hold both versions, which no message can carry. |
| The manager names the holders in each grant, with how far each can be believed | Chosen. It already knows which drives are old copies, forgotten or proven, so nothing new is stored. |

Two cases need no wait. A holder that has provably lost nothing, and never staged the write, settles it alone. And if no holder could show that the write was unacknowledged, the answer will be to commit in any case.

## What went wrong

The check made the commit of every orphan asynchronous. We first committed whenever the check ended, if the replica still believed itself a member. The simulator's short campaign passed,
but seed 2000001505 of a longer one failed. A drive hung during the check, the operator trusted another, and the drive then committed its orphan.
The manager took that for a lost acknowledged write. The commit now needs a lease.

Two of 9,000 such seeds (2000002752 and 2000006262) still failed that check, which is that no loss is reported unless a drive lost something. There a member had committed long before it hung,
and the operator then trusted a copy that was behind. So the manager's report was true, and the check does not allow for that.
