# A job that resumed after a pause damaged its successor's file

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A paused job had a synced draft open. Its successor looked at the draft, removed it and began another. The first job resumed, finished the removed file with no error, and its rename published the successor's half.
It also wrote on in a file that had been overwritten with its time put back. A descriptor that had once appended could truncate or overwrite another host's bytes, or store to them through a mapping.
Through the package, gzip's `close` appended to a file that the successor had rewritten.

**Found by.** An independent test of [the silent return of a lease](pause-fails-a-log-that-lost-nothing.md).

**Cause.** Meta compared only the file's size and modification time. The client let descriptors that append go on in a changed file, and then did not hold them to appends.

**Fix.** Meta compares the time of the last change too, and treats a rename or a removal as it does a truncation. A log goes on in a changed file only if nothing can be mapped through its descriptors, which then refuse every other change.
The package's appends do not go on in a file that has been truncated, renamed or removed.

That left three gaps, which 0.4.0 had only if no other host happened to take the lease. The job went on if its directory was moved aside, or if its file was renamed or removed before anything had taken the lease.
And a remount or a crash of the mount forgot that a descriptor may only append.
Now a rename or a removal takes the write leases of the file's silent writers, and a directory's rename does so for every file below, in the walk that already looks for losses (`stop_silent_writers` in `meta/src/volume/lapses.rs`).
It waits until each such writer is heard or has expired. The limit to appends has a record in the recovery table (`SavedOvertaken`). A file that is no longer open for writing fails no reader.

**Options that lost.** Marking the moved files, and judging them when the host returns, needs no wait. But a failover would forget the marks, whereas the end of a lease is stored.
A recall in place of the wait would hold up the file's other writers.

**Cost.** A `chmod` or a rename during the pause fails the descriptors, as it did in 0.4.0, and so does the rename of a directory above. Such a rename or removal can wait 8.5 s for a silent writer, even if that has no lease on the name.
A paused job whose directory is moved loses its unsynced stores to a mapping, and its `msync` fails. At first the removal of another hard link dropped them too, which an outside test found. `testing/regressions/test_moves_beside_paused_stores.py` has both cases. A review then found that any host's mapping kept the silent writer's lease, and now only its own does.
While a silent host has or had write leases, for up to an hour, a directory's rename walks its tree in steps, as it does while any file has unsynced writes.

**Limits.** As in 0.4.0, a host that had no write lease is not stopped, and on a mount appends go on after their one error. A log with unsynced lines keeps its lease when its directory moves, since taking it would lose them.
A move in the first two seconds of a silence counts as one beside a live writer. Only a lock covers all of these.

**Test.** In `testing/regressions/test_needless_write_errors.py`: `test_a_paused_writer_does_not_go_on_in_the_file_that_another_has_rewritten`, `test_a_suspended_job_does_not_append_to_the_file_that_another_has_rewritten`,
`test_a_paused_writer_does_not_go_on_in_a_file_that_was_renamed_and_then_read`, `test_a_paused_writer_goes_on_only_in_a_file_that_has_kept_its_path` and `test_a_log_that_another_has_written_still_only_appends_after_a_restart`.
`crates/meta/src/volume/tests/lapses.rs` has the wait and the failover.
