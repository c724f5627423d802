# One guest takes all of a volume's sessions for guests, and holds without limit

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** In a test of meta, a client with limited credentials opened all 25,000 of a volume's sessions for guests' mounts, and no other
guest could join. Every limited client needs such a session to pass through volume 0. A reader could also hold every inode in each of its sessions.

**Found by.** Not recorded.

**Cause.** Sessions were counted only by class, and the limit on holds was only advice to clients.

**Fix.** Meta counts guests' sessions and holds for each credentials file. One file may have three quarters of the sessions that others have left,
and 4.8 million holds. Beyond that its clients wait, though they can still release and leave.

**Cost.** One file's guests can have 18,750 mounts and 37,500 other clients in a volume.

**Test.** `the_guests_with_one_credentials_file_leave_sessions_for_the_others` and `the_guests_with_one_credentials_file_cannot_hold_inodes_without_limit`
in `crates/meta/src/volume/tests/capacity.rs`.
