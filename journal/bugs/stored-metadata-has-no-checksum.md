# A flipped bit on one member of etcd changes metadata silently

**Status:** open. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** One bit of a file's size was flipped in one member's database. After the meta servers had restarted, the file was 1 MiB shorter, and the status said healthy.

**Found by.** An independent reading of the code against the promises, and then a test on a lab.

**Cause.** By reading: neither the log's segments (`meta/src/log.rs`) nor the manager's records have a checksum, and etcd does not verify the values that it serves. The next rewrite would copy the damage to every member.

**Fix.** None has been built. Add a checksum behind a format level, and read from another member if it is wrong.

**Test.** `test_a_flipped_bit_on_one_member_of_etcd_does_not_shorten_a_file` in `testing/regressions/test_damaged_stores.py` is expected to fail, though not in every run.
