# Restoring the chain table discards the kept copies of lost writes

**Status:** partly fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** A chain resumed from an older copy, and was written. Its two other drives returned with a synced write that it lacked, and were kept for the operator's decision. The managers' store was then lost, and `catena restore table` ran with every server up.
Afterwards `catena lost-writes` said that no chain was known to have lost writes, `--merge` did nothing, and the file stayed in doubt with its old bytes. Without the restore, the merge brings the write back. A backup from after the drives' return makes no difference.

**Found by.** An outside test of the recovery commands.

**Cause.** `chain_records` (`manager/src/planner/rebuild.rs`) builds each chain from what the drives remember, and they are not told of its absentees. The backup's absentees and `has_lost_writes` are dropped too. So the kept drives count as ordinary former members.

**Fix.** A chain's version shows its last rollback. The restore keeps every copy that is out of the chain, has nothing from after that rollback, and does not end where a member's does (`keep_copies_from_before`). The chain warns that it may have lost writes, and `--merge` brings them back.
A copy that remembers having been a member since the rollback is not kept. At first it was, and an outside test left 21 of 32 chains waiting for the operator with one stale server.
The backup's absentees could not serve: the backup may be older than the outage, or than the operator's decision.

**Cost.** A copy that had nothing to add can wait for `--merge` or `--discard` too, if the table is lost before that drive has rejoined.

**Still open.** After the merge the file has the right bytes, but gives `EIO` until `catena accept`: the rebuilt record does not say which copies the chain had lacked, so no merge ends its doubts.
By reading, a kept copy is still discarded if its drive is left out of the restore with `--without`.

**Test.** `test_a_restore_of_the_chain_table_keeps_the_copies_of_lost_writes` shows the fix. `test_lost_writes_can_be_merged_after_the_chain_table_has_been_restored` in `testing/regressions/test_kept_copies_in_table_restores.py` is expected to fail.
