# A job that resumed after a pause damaged its successor's file

**Status:** partly fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A paused job had a synced draft open. Its successor looked at the draft, removed it and began another. The first job resumed, finished the removed file with no error, and its rename published the successor's half.
It also wrote on in a file that had been overwritten with its time put back. A descriptor that had once appended could truncate or overwrite another host's bytes, or store to them through a mapping.
Through the package, gzip's `close` appended to a file that the successor had rewritten.

**Found by.** An independent test of [the silent return of a lease](pause-fails-a-log-that-lost-nothing.md).

**Cause.** Meta compared only the file's size and modification time. The client let descriptors that append go on in a changed file, and then did not hold them to appends.

**Fix.** Meta compares the time of the last change too, and treats a rename or a removal as it does a truncation. A log goes on in a changed file only if nothing can be mapped through its descriptors, which then refuse every other change.
The package's appends do not go on in a file that has been truncated, renamed or removed.

**Cost.** A `chmod` or a rename during the pause fails the descriptors, as it did in 0.4.0.

**Still open.** The job goes on if the file's directory was moved aside, or if the file was renamed before a read took its lease. A remount or a crash of the mount forgets that a descriptor may only append.
0.4.0 gave `EIO` in these cases, but only if another host had happened to take the lease. Failing every descriptor whose file or directory has moved during the silence has not been tried.
As in 0.4.0, a host that had no write lease is not stopped at all, and on a mount appends go on after their one error whatever has become of the file.

**Test.** `test_a_paused_writer_does_not_go_on_in_the_file_that_another_has_rewritten` and `test_a_suspended_job_does_not_append_to_the_file_that_another_has_rewritten` in `testing/regressions/test_needless_write_errors.py`.
`test_a_paused_writer_does_not_go_on_in_a_file_that_was_renamed_and_then_read`, there too, is expected to fail.
