# An append landed after it had given `EIO`

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A mount's serving process crashed during a synchronous append to a shared file, which gave `EIO`. The program found that its record was not in the file. Seconds later the record appeared.

**Found by.** Independent reviews of the clients and of meta.

**Cause.** A `stat` or a read waited only for the records whose appends had returned. The dead session's other records stayed in the backlog, and were written later.

**Fix.** When a session ends or expires, meta counts all its records as returned, so later calls wait for them.

**Test.** `the_size_waits_for_an_append_whose_caller_is_gone` in `crates/meta/src/volume/tests/late_changes.rs`, and `test_an_append_does_not_take_effect_after_its_error` in `testing/regressions/test_write_guarantees.py`.
