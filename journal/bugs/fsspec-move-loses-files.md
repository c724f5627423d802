# Python: fsspec's `mv` could lose files

**Status:** fixed. **Kind:** lost data. **Area:** other.

**How it showed.** Each of these returned success.

- `fs.mv("/run/*/model", "/out")` moved every match to `/out/model`, and only the last one survived.
- `fs.mv([a, b], [b, c])` replaced `b` before moving it, so only the bytes of `a` survived.
- A directory that moved between volumes was merged into one of its name at the target, and replaced files there. If that name was a symbolic link, the link was followed.
- A file that was replaced or appended to while it was being copied between volumes was deleted, with the new bytes.
- When root moved a user's set-user-ID file between volumes, the copy belonged to root and kept the bit. A private directory's copy was open to everyone until it was complete.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Nothing compared the targets with each other, and the copy between volumes made none of a rename's checks.

**Fix.** A move that would give two files one name, or replace a file that it has yet to move, fails with `EEXIST` before it moves anything. Directories are compared by inode, since several paths may lead to one. Between volumes, a directory replaces only an empty directory, and is private until it is complete.
A file is synced before it is copied, and the move fails with `EBUSY` and keeps it if it has changed by the end. The removal names the inode, mode, size and time that were copied.
Meta recalls the file's writers, and then compares and removes in one step. A copy with another owner or group loses its set-ID bits.

**Cost.** A `stat` of each directory in a move of several files. A sync, two `stat` calls and a recall for each file that moves between volumes. `Remove` has a new field, which a meta server of the previous release skips, so only the host compares until that is upgraded. A move of a directory that failed half way cannot be repeated until its partial copy has been removed.

As with `mv(1)` between any two file systems, a descriptor does not follow the file to its copy. What it writes after the removal goes to the removed file.

**Test.** `test_a_move_refuses_to_give_two_files_one_name` and the six tests after it in `python/tests/test_fsspec.py`.
`test_a_move_between_volumes_keeps_a_change_that_comes_just_before_the_removal` and the test after it in `testing/regressions/test_write_guarantees.py`.
