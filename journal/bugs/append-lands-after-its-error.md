# An append lands after it gave `EIO`

**Status:** open. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A synchronous append to a shared file failed because the serving process crashed. Another host saw the old size, and the record
appeared seconds later. A program that checks before it repeats the append stores it twice.

**Cause.** The dead session's record stays in meta's backlog, and readers wait only for records that were acknowledged.

**Fix.** Not yet attempted. When a session ends, make readers and its successor wait for all its records.

**Test.** `test_an_append_does_not_take_effect_after_its_error` in `testing/regressions/test_write_guarantees.py`.
