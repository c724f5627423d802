# A log that decodes but makes no sense stops each meta leader in turn

**Status:** partly fixed. **Kind:** hang or crash. **Area:** metadata and backups.

**How it showed.** By reading. No correct leader writes such a log, so it takes another bug or a forged record. A writer with no write epoch stopped
each new leader at its election.

**Cause.** A leader trusts that the tables of its tree agree with each other.

**Fix.** A new leader drops the write epochs, writers, reservations, range leases, proposals and locks that refer to nothing, logs an error, and
fences their files. What remains: a flaw in the namespace, such as an entry that leads to no inode, still stops the leader that meets it. `catena
fsck` reports such flaws. Refusing the log at load would only make the outage certain, and nothing repairs a namespace yet.

**Test.** `crates/meta/src/volume/tests/senseless_logs.rs`, in which `a_directory_entry_that_leads_to_nothing_does_not_stop_the_leader` shows what
remains.
