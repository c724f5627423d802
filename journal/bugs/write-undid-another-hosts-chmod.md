# A write undid another host's `chmod`

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** Root ran `chmod 700` on a file with the mode 4777, while a user on another host wrote to it. In about 2 of 100 tries the
mode ended as 777.

**Found by.** An independent review of security.

**Cause.** To clear set-ID bits, the mount and the Python package read the mode, and then set all twelve bits.

**Fix.** The request names the rule, and meta applies it to the mode that the file has by then.

**Cost.** A new field in `SetAttributes`. The fix takes effect once both the mount and meta are upgraded.

**Test.** `clearing_set_id_bits_does_not_undo_another_hosts_chmod` in `crates/catena/tests/mount/permissions.rs`, and
`a_change_of_attributes_goes_by_the_owners_and_the_mode_that_the_inode_has_by_then` in `crates/meta/src/volume/tests/namespace.rs`.
