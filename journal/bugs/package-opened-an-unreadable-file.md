# The package's copy of an unreadable file emptied its destination

**Status:** fixed. **Kind:** lost data. **Area:** the Python package.

**How it showed.** A file's rename had been refused. `fs.cp` and `fs.get` of that file raised `EIO` too, but left their good destinations with 0 bytes.

**Found by.** An outside test of the clients.

**Cause.** Only a mount's `open` checked that the file is readable, so the package failed at its first read, after it had opened the destination.

**Fix.** The package and the read proxy make the same check when they open a file only to read it.

**Cost.** None for a readable file.

**Test.** `test_the_package_empties_no_destination_for_a_copy_of_an_unreadable_file` in `testing/regressions/test_short_saves.py`.
