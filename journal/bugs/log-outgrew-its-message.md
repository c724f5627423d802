# A log that was appended to in bursts outgrew its message, and could not be read

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** Hosts appended large records to a shared file, with pauses of over a second. After about 157,000 bursts, or 660 GB, every append
had succeeded, but no host could open the file: the grant was over 32 MiB.

**Found by.** An independent review of meta.

**Cause.** Each pause ended the write epoch, so each burst began a run with its own generation and its own stripe of 64 chains. Meta limited only the
number of runs, and only for owners.

**Fix.** The pause that ends a file's appending now grows with its layout, by a second for every 256 runs, and a file with over 16,384 runs is shared
even by a lone writer. A year of bursts therefore adds at most 130,000 runs. A large layout is sent without the chains that its short runs never
reach, which also makes readable the files that had outgrown the message. Appends, reservations and commits that need a new chunk give `EFBIG` once
the layout takes 24 MiB.

**Cost.** Readers cannot cache a file with many runs until that pause has passed: 4 s at 1,000 runs, and 8 minutes at 130,000. A lone writer of a file
with over 16,384 runs writes as the hosts of a shared file do, without a buffer.

**Test.** `the_layout_of_a_log_that_is_appended_to_in_bursts_stops_growing` and the three tests after it, in
`crates/meta/src/volume/tests/direct_appends.rs`.
