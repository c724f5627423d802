# fsck on a cluster that does not stop

**Summary.** `catena fsck` has to run on a live cluster, where a write in flight or a file that was just deleted looks
like damage. Waiting and looking again is not enough, because a partition can hold a write halfway through replication
for seconds. So `fsck` reports damage only after a sequence of observations that no correct cluster can produce, however
slow it is. The tests plant each kind of damage, and require that it is found. Beside a 60 s fault-injection run, `fsck`
finished 49 times with no false alarm. It has not been run on more than a few hundred chunks.

Nobody will stop 3,000 hosts for a check, and an operator who has seen one false alarm ignores the next. But a live cluster is full of things that look
like damage: a write that has reached the tail and not the head, a chunk that is not yet published, a file deleted since its layout was read.

Waiting a while and looking again is the usual cure. It is wrong here, because a cut can hold a write halfway down a chain for seconds.
So each finding rests on an order of events that no correct cluster can produce, however slow it is.

| Suspect | It is reported only if | Because |
|---|---|---|
| A chunk is missing | A snapshot names it, then a read finds it on no member, then a later snapshot still names it | A chunk that leaves a layout never returns |
| A chunk is orphaned | It exists both before and after a snapshot that does not name it, expect it or plan to delete it | Its generation was granted before it was written |
| Members have different versions | Each is read in turn, twice, and each says the same both times | Reads are linearizable, and versions only rise |
| One version has different checksums | At once | |

The second and third snapshots are taken only if there are suspects left.

**The namespace.** We first meant to have meta check it a page at a time. But a link count is a sum over the whole volume, so between pages any rename
makes it wrong, and without pages the volume stands still. Instead `fsck` reads the log as a backup does, and replays it in its own memory. That is
one instant, costs the leader nothing but the reading, and checks what is durable and not what is cached.

**Size.** A set of 10^10 chunk names is 240 GB. A layout's runs number its chunks already, so one bit for each does: 1.25 GB, by arithmetic. It has not been run
on more than a few hundred chunks. Over 30,720 nearly empty chains on 240 servers it took 2.2 s.

**Can the tests fail?** Damage is planted in real clusters: a deleted chunk, an unnamed one, a stray one, a flipped bit in one copy and in all three, other bytes
under the same version with matching checksums, and a delete forged to the tail alone. Damage to the namespace, which no request can cause, is planted in a tree.
With the second reading of versions taken out, `writes_deletes_and_a_repair_raise_no_alarm` fails. With the second look at missing chunks taken out it still
passed, as no file happened to die in those milliseconds; so another test deletes and creates files exactly between the steps. Run in a loop beside
`catena-test chaos --seconds 60 --seed 5`, it finished 49 times through pauses, cuts and a wipe, and reported nothing.
