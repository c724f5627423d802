# fsspec's `mv` between volumes keeps only a file's bytes and mode

**Status:** open. **Kind:** broken promise. **Area:** other.

**How it showed.** Root moved a user's file to another volume with `fs.mv`. The file then belonged to root, had a new `mtime`, and had no extended attributes. `mv(1)` on a mount keeps all three, and so does `fs.mv` within a volume.

**Found by.** An outside tester of the clients.

**Cause.** The move is a copy, and the Python package has no calls that set an owner, a given time or an extended attribute. No fix has been tried.

**Test.** `test_a_move_between_volumes_keeps_the_owner_the_time_and_the_extended_attributes` in `testing/regressions/test_posix_gaps.py`.
