# Restoring the chain table discards the kept copies of lost writes

**Status:** open. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** A chain resumed from an older copy, and was written. Its two other drives returned with a synced write that it lacked, and were kept for the operator's decision. The managers' store was then lost, and `catena restore table` ran with every server up.
Afterwards `catena lost-writes` said that no chain was known to have lost writes, `--merge` did nothing, and the file stayed in doubt with its old bytes. Without the restore, the merge brings the write back. A backup from after the drives' return makes no difference.

**Found by.** An outside test of the recovery commands.

**Cause.** `chain_records` (`manager/src/planner/rebuild.rs`) builds each chain from what the drives remember, and they are not told of its absentees. The backup's absentees and `has_lost_writes` are dropped too. So the kept drives count as ordinary former members.

**Fix.** None has been built. The restore could carry over the backup's absentees. For those that came later, it could keep every drive that has chunks of a rolled-back chain from before the rollback, and is no member.

**Test.** `test_lost_writes_can_be_merged_after_the_chain_table_has_been_restored` in `testing/regressions/test_kept_copies_in_table_restores.py` is expected to fail.
