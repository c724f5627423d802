# A flipped bit on one member of etcd changes metadata silently

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** One bit of a file's size was flipped in one member's database. After the meta servers had restarted, the file was 1 MiB shorter, and the status said healthy.

**Found by.** An independent reading of the code against the promises, and then a test on a lab.

**Cause.** Neither the log's segments (`meta/src/log.rs`) nor the manager's records have a checksum, and etcd does not verify the values that it serves. The next rewrite would copy the damage to every member.

**Fix.** From level 6, the store puts a checksum in front of each value, and reads a damaged page from another member. The status names the damaged member.
A gap in a log that no leader has trimmed is now an error too. See [the design](../store-checksums.md).

**Cost.** 16 bytes for each value. A value from before level 6 has no checksum until it is next written.

**Test.** `test_a_flipped_bit_on_one_member_of_etcd_does_not_shorten_a_file` in `testing/regressions/test_damaged_stores.py`.
