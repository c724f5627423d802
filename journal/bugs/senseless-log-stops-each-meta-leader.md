# A log that decoded but made no sense stopped each meta leader in turn

**Status:** fixed. **Kind:** hang or crash. **Area:** metadata and backups.

**How it showed.** By reading. No correct leader writes such a log, so it takes another bug or a forged record. A writer with no write epoch stopped
each new leader at its election. An entry that led to no inode stopped the leader that was asked to remove it, and then each that got the retry.

**Found by.** Already known: the previous release's documents admitted it.

**Cause.** A leader trusted that the tables of its tree agree with each other.

**Fix.** A new leader drops the write epochs, writers, reservations, range leases, proposals and locks that refer to nothing, logs an error, and
fences their files. A flaw in the namespace is left for `catena fsck` to report. A call that would remove or rename such an entry gives `EIO`, and a
walk towards the root ends at a missing directory or a cycle. The directory that has the entry can be renamed, but not removed. We tried every single flaw
in a small tree's inodes and entries, but not several at once, nor flaws in the tables of snapshots.

**Test.** `crates/meta/src/volume/tests/senseless_logs.rs`.
