# A returning copy refuses the writes that it has fenced

A merge keeps the newest version of each chunk. After `catena trust`, the newest version may be [a write that the chain had dropped](bugs/trusted-copy-commits-a-fenced-write.md): the trusted drive had staged it before it left.
On a lab, that write then appeared in a file and in its snapshot.

Only the last two options were built. Nothing was measured.

| Option | Outcome |
|---|---|
| Drop the trusted drive's staged writes | It loses acknowledged writes, because a drive records its commits late. |
| On any replica, a later fence outranks a write | A partial copy can have the fence and lack an acknowledged write, whose only copy would be discarded. |
| The returning copy wins for every version from before the rollback | An unfenced write that the trusted drive committed may have been acknowledged to a retry since. A copy that has rebooted may also have lost writes. |
| The returning copy replaces the others | Used if it has provably lost nothing, and the chain has not been written since. |
| The manager names the copy, and the copy's own fences decide for each chunk | Used otherwise. |

The manager marks a joiner as *prevailing* if it was a holder when the chain was rolled back, and is not known to have lost writes. Such a copy is complete.
A fence waits for all of its file's writes, so a complete copy that has the fence has every earlier write that the chain kept. A drive that loses the end of its log loses the fence first.

A `Chain` is stored and cannot gain a field, so the mark is a third stage of a join, behind format level 6.

A joiner that has refused a write takes the chain over, with all the members' other writes. The members are then refilled as ordinary joiners.
If it has refused none, the merge goes on as before.

## A merge that starts over

At first a refusal was only in memory. If the file had been fenced again after the rollback, the joiner copied that fence over its own, and took the write in its next merge.

| Option | Outcome |
|---|---|
| Do not copy the later fence | Not built. A fenced host could write again once the joiner had taken over. |
| Copy its epoch, but keep the older version | Not built. The old member would have committed more than the new one, which the manager takes for lost writes. |
| Give the kept bytes the fence's version | The scenario passed, but failed when the chunk's copy was lost and the fence's arrived. |
| The same, and copy fences after all other chunks | Used. A chain takes no fence while it merges, so none can arrive sooner. |
