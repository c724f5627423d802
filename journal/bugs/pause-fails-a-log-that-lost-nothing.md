# A host's pause fails a log that has lost nothing

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A job had a log that was wholly synced, and a lock file that it had never written. Its host paused for 15 s while another ran `ls -l`. The next append, every `fsync` and both closes gave `EIO`, which ends a Python job at its next `print`.

**Found by.** An outside test of a training job's daily life.

**Cause.** `revoke_leases` (`client/src/lease.rs`) fails the descriptors of any owner that has ever changed the file or may buffer writes, even if nothing was at risk.

**Fix.** Meta notes a file's size and time when it takes a write lease from an expired session, and tells the returning client whether the file has been truncated, renamed, removed or otherwise changed since (`meta/src/volume/lapses.rs`).
With no write at risk and no lock lost, the client takes the lease again in silence if nobody has written the file, or if all its writable descriptors append and others have only written to it (`client/src/lapses.rs`).
That includes an owner that was answering a recall when its host paused, and a shared write that was still waiting for its reservation.

**Options that lost.** Going on whenever nothing was at risk needs no help from meta. But a job that was taken for dead would then write on in the checkpoint that its successor had rewritten and published.

**Cost.** A field in the answer to a join, and one entry in meta's memory for each lease that it takes. Descriptors still fail wherever meta cannot rule out such a successor:
after a failover during the pause, if a shared write was on its way to a chain, and for a descriptor without `O_APPEND` if any other host has written the file, even in another slice.

**Test.** `test_a_synced_log_goes_on_after_its_host_has_paused`, `test_a_synced_log_goes_on_after_another_host_has_appended_during_a_pause` and
`test_a_paused_writer_does_not_go_on_in_the_file_that_another_has_rewritten` in `testing/regressions/test_needless_write_errors.py`.
