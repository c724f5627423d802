# An unlock succeeds although a crash has lost the stores to a file that was already unmapped

**Status:** open. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A process closed a file, stored to its mapping under a lock, and unmapped it. The serving process crashed before the stores were durable. They were lost, and the unlock succeeded.

**Found by.** A review of [the fix for published stores](published-stores-vanish.md), and then a test on a lab.

**Cause.** An unlock reports only its caller's losses. `/proc` no longer shows the file, and the list of its recent users dies with the serving process.

**Fix.** Reporting such a loss to every lock's holder was tried, and undone. It failed the unlocks of processes that map nothing, in `catena-test chaos`. The list of users must be saved in the recovery table instead.
Until then, call `msync` before `munmap`. The file's next sync or rename does report the loss.

**Test.** `test_an_unlock_reports_the_stores_to_a_released_file_that_a_crash_has_lost` in `testing/regressions/test_published_stores.py` is expected to fail, unless the stores reach the chain ahead of the fence.
