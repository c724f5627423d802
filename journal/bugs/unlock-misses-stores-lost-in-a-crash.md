# An unlock succeeded although a crash had lost the stores to a file that was already unmapped

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A process closed a file, stored to its mapping under a lock, and unmapped it. The serving process crashed before the stores were durable. They were lost, and the unlock succeeded.

**Found by.** A review of [the fix for published stores](published-stores-vanish.md), and then a test on a lab.

**Cause.** An unlock reports only its caller's losses. `/proc` no longer shows the file, and the list of its recent users died with the serving process.

**Fix.** The list is saved in the recovery table from a file's first page on (`SavedMapping`). The successor reports that file's loss at those threads' unlocks.
Reporting it to every lock's holder was tried first, and undone. It failed the unlocks of processes that map nothing, in `catena-test chaos`.

**Cost.** One record for each file that has pages and is open for writing. It is rewritten when a new thread uses the file. Release 0.2.0 saves none for its successor.

**Test.** `test_an_unlock_reports_the_stores_to_a_released_file_that_a_crash_has_lost` and `test_only_its_users_unlock_reports_a_released_files_stores_after_a_restart` in `testing/regressions/test_published_stores.py`.
