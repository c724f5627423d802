# `restore table` erased the servers that the backup lacked

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** After a backup, all data was drained to new servers. After a power cut the old servers started first, and `catena restore table` succeeded. When the new servers started, all their copies were discarded, and the status was healthy.

**Found by.** A test of restores after changes of hardware, on a lab.

**Cause.** A drive that restarted forgot the chains that it had left, so the backup's version of each chain won. Its members counted as holders merely because they had reported.

**Fix.** A drive remembers the last version of every chain that it has been in, so the command learns whom to wait for. If too few of a chain's last known members have a record or a chunk of it, the command refuses. Only the backup's members count for that: a later one may not have saved its record yet, which refused one good restore in six.
And no copy is discarded that has committed a later version than the members have.

**Cost.** About 100 bytes on a drive for each chain that it has left.

**Test.** `test_a_table_is_not_restored_without_the_servers_that_its_chains_have_moved_to` in `testing/regressions/test_changed_hardware.py`.
