# A read waited for ever after the manager had used a chain's versions twice

**Status:** fixed. **Kind:** hang or crash. **Area:** drives and chains.

**How it showed.** The manager's store went back in time in a power cut. The cluster came back healthy, but a read had no answer after 60 s, and meta logged that it gave up waiting for one chain.

**Found by.** `test_a_restored_drive_does_not_bring_back_a_write_that_failed[index]`, now and then. It failed once in 94 runs, each on one core.

**Cause.** A drive made its `lineage` file a second after its first grant. In the failing run two drives were full by then, so they could not show that the store was an old copy, and the third went back with the store.
The manager then gave the chain versions that it had had before. A client ignores every version up to the one that it knows, and replicas refuse a request that names a later one than theirs.
The same can follow any power cut that takes the store's last second, since drives record the table's revision once a second.
The first guess was a witness's call on a dead connection, because such a call also lasts 60 s. The logs showed that the witnesses had answered.

**Fix.** A drive gets its `lineage` file when it is formatted. And a term skips 1,024 versions at its first change to each chain, so a loss that no drive can show leaves no client ahead of the table.

**Cost.** None.

**Test.** `test_a_host_that_knows_chain_versions_which_the_manager_has_lost_can_read` in `testing/regressions/test_changed_hardware.py`, and `a_drive_records_its_first_lineage_on_a_full_file_system` in `crates/chunks/src/tests/full.rs`.
