# `restore table` overlooks servers that were added after the backup

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** Two of three servers died after a backup. The third rebuilt its chains on an added server, and a file was overwritten and synced. Then the manager's store and the third server's drive were lost. With the three original servers up and the added one still down, `catena restore table` succeeded without `--without`. The file gave its old bytes, also after the added server was back. The status said healthy, `lost-writes` listed nothing and `fsck` was clean. If the third drive is intact, the restore waits for the added server. 0.2.0 has the bug too.

**Found by.** An independent reading of the changes since 0.2.0, and then a test on a lab.

**Cause.** By reading: `missing_holders` in `manager/src/planner/rebuild.rs` takes a chain for current if fewer than `min_copies` drives are silent. It counts only the drives that it has heard of, but one missing member is enough to have passed the chain to others.

**Fix.** Every holder that has not reported counts as one that may have taken its chain further. The restore waits for it, and `--without` puts the files written since the other copies were last current in doubt.

**Cost.** A restore with one missing drive now needs `--without`, and can put intact files in doubt.

**Test.** `test_a_restored_table_gives_no_old_bytes_while_an_added_server_is_down` in `testing/regressions/test_restored_tables.py`.
