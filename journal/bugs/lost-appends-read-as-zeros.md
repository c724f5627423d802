# After a chain resumed from an older copy, lost appends read as zeros

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** One server was down while 1,000 bytes were appended to a file and synced. The other two drives were then destroyed.
After `catena trust --accept-data-loss` those bytes read as zeros, and `catena fsck` found no damage.

**Found by.** An outside tester of the operator's commands.

**Cause.** A chunk that is shorter than its file reads as zeros, as a hole does. The command told meta nothing.

**Fix.** Before the chains resume, the command asks the older copies for their chunks' lengths, and meta records the bytes beyond them as lost, as after a restore.
Doing that afterwards would be too late, because a waiting append fills the gap with zeros. A writer that waits for one of the chains cannot say how far it has written,
so after 15 s its file gets dropped writes, and its sync fails.

**Cost.** Two new requests. A true hole at the end of a chunk on those chains gives `EIO` too, and a waiting writer's sync can fail although nothing of its own was lost.
The lost ranges stay even if a newer copy returns. The command needs the meta servers and format level 4, or else `--allow-zeros`.
A host that has cached a file of a snapshot learns of its loss only when it is mounted again, and a backup from before the command does not have the lost ranges.

**Test.** `testing/regressions/test_older_copies.py`.
