# Overwrites of a shared file change neither `mtime` nor `ctime`

**Status:** open. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** While two hosts used a file, 200 writes in 21 s left its times unchanged on both. `rsync` and `make` take such a file for
unchanged.

**Cause.** The writer tells meta of an overwrite only when it syncs, closes or pauses.

**Fix.** Not yet attempted. Report the present time while the file has a shared writer, and store it when the last one leaves.

**Test.** `test_an_overwrite_of_a_shared_file_changes_its_times` in `testing/regressions/test_write_guarantees.py`.
