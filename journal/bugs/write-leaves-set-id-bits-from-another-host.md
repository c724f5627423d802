# A write left the set-ID bits that another host had set

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** Root's set-user-ID file held bytes that a user wrote afterwards, through an older descriptor.

**Found by.** An independent review of security; the previous release's documents already admitted it.

**Cause.** The mount and the Python package looked for set-ID bits once for each handle.

**Fix.** Every change by an ordinary user looks at the mode. The client has it under the file's names lease, which a `chmod` recalls.

**Cost.** While meta withholds a file's names lease, because its attributes or links keep changing, each such write costs a round trip.

**Test.** `each_write_clears_the_set_id_bits_that_another_host_has_set_since_the_last` in `crates/catena/tests/mount/permissions.rs`.
