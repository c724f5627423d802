# Two drives lose the same writes

**Summary.** After an outage, a chain of three replicas resumes as soon as two of them agree. If both had lost their
last writes, the third used to be overwritten to match them, so **acknowledged writes were lost and nobody was told**.
Now the manager checks the third replica before it may rejoin, and raises an alert if that replica proves a loss. The
lost writes are copied back if the chain has not been written since, and are otherwise kept for the operator. A healthy
chain pays nothing for this. Readers may still see old data until the third replica returns, and
[two cases](#what-is-still-not-noticed) go unnoticed.

We knew of the problem from [our own notes](rolled-back-drives.md). It is likely where it is possible at all, since a fleet's drives are of one
model and lose power together.

## Telling a loss from an unfinished write

Every power cut leaves writes that one replica has staged and the others never got. An alert for those would fire after every outage.

| Option | |
|---|---|
| Wait for all three replicas | One dead drive would stop thirty chains after every power cut |
| Compare the highest version that each drive reports | That includes staged versions, so it cannot tell the two cases apart |
| Compare chunk by chunk during the join | A chunk that was rewritten or deleted since hides the loss, and the join has overwritten other chunks by the time it finds one |
| **Compare the newest *committed* version with the chain's newest when it resumed** | Chosen. A replica commits only what every member has on disk, so a newer committed version is proof |

The others were rejected by reasoning, and not built. A drive now stores one more version for each chain, and sends it with its totals.
The chain's record lists the *absentees*, the former members that were still down when the chain resumed, together with
the version at which it resumed. They may not join or discard their copies until they have reported.

## What is safe without the operator

If the chain has taken no write since it resumed, the absentee has everything that the chain has. It joins as an
unreconciled replica and keeps its newer versions, just as if it had returned on time. The manager first stops the chain
and waits until nothing is in flight, because a write could arrive between a report and the decision. The alert is
raised all the same, as readers may have seen old data.

After a write, neither history contains the other. Taking each chunk's newest version would silently drop a lost write to a chunk that has
since been changed in part, and could land a write behind a fence. So the chain carries on, the copy is left alone, and `catena lost-writes`
offers that merge. We did not stop such chains: that would turn a few lost chunks into an outage of every file on them.

## An absentee is no second opinion

The first version of this check introduced a bug, which simulator seed 7574 found. A and B resume without C, and take
writes. In a second outage A is rolled back to before those writes. It returns first, and so has yet to be confirmed by
a second replica. Then C returns, with a version that it had staged before the first outage. By A's report the chain had
taken no write since then, so C merged with it. A and C then counted as two replicas that agree, although neither had
the writes.

Had B been up, it would have joined next and restored them. With B down, the chain served old data and took new writes,
after only one drive had lost anything. Now an absentee with newer versions waits until another replica, or
`catena trust`, has confirmed the chain's member.

## Writes that were only staged

Commits reach the disk up to 50 ms late. If the third drive has the lost writes only as staged versions, they look unfinished. They are restored if the chain has not been
written since. Otherwise they are dropped. At first only the manager's log said so, which made a real loss silent. Now the chain's record remembers it until the operator
responds, and the status and an alert say that writes *may* have been lost. An honest power cut can raise that alert too, so it has the lowest severity.

## What is still not noticed

- Writes to different chunks reach a disk in any order. Two drives may lack version 9 and hold version 11. If the chain had committed nothing after
  11, the comparison of versions finds nothing.
- A chain table that is restored from the drives has no absentees.

## How we know

Two tests roll two real servers back, one with a write before the third returns and one without. The simulator rolls back only one
drive, as its checks demand that no read is ever stale. It runs this code after every power cut, and fails if an alert is raised while no drive has lost anything.
