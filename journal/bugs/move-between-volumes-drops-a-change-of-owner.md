# A move between volumes can drop a change of owner or of extended attributes

**Status:** fixed. **Kind:** wrong answer. **Area:** other.

**How it showed.** While `mv` copied a directory, another host called `setxattr` and `chown` on a file that had been copied. The move succeeded without those changes.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** Before it removed the source, the move compared only the mode, the size and the modification time.

**Fix.** The package also compares the owner, the group and the extended attributes. Meta compares the change time as it removes the name, unless it runs 0.2.0. A difference gives `EBUSY`.

**Cost.** One more field in the request.

**Test.** `test_a_move_between_volumes_keeps_a_source_whose_attributes_have_changed` in `python/tests/test_fsspec_arguments.py`, and `test_a_move_between_volumes_keeps_a_change_of_owner_that_comes_just_before_the_removal` in `testing/regressions/test_python_package.py`.
