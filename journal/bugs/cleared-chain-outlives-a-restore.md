# A host's record that a chunk is not in doubt outlives a restore

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** A backup was taken while a file was in doubt. The file was accepted, and one host read it. The restore listed the file, and other hosts got `EIO`, but that host still read the old bytes.

**Found by.** Reading the code, and then a test on a lab.

**Cause.** `Cleared` in `chunk-client/src/doubts.rs` is keyed by the chain's last rollback, and a restore of the volume does not empty it.

**Fix.** A cached verdict holds only in the volume's era in which it was asked for. The reply that grants a lease on the restored volume carries the new era.

**Cost.** After a restore, each host asks again about each chain that was ever rolled back.

**Test.** `test_a_file_that_a_restore_lists_gives_an_error_on_a_host_that_had_found_its_chain_clear` in `testing/regressions/test_restores_beside_writers.py`.
