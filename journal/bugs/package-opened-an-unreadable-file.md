# The package's copy of an unreadable file emptied its destination

**Status:** fixed. **Kind:** lost data. **Area:** the Python package.

**How it showed.** A file's rename had been refused. `fs.cp` and `fs.get` of that file raised `EIO` too, but left their good destinations with 0 bytes.

**Found by.** An outside test of the clients.

**Cause.** Only a mount's `open` checked that the file is readable, so the package failed at its first read, after it had opened the destination.

**Fix.** Both read a byte of the source first.

**Attempt.** Refusing the `open` itself broke `open(path).fsync()`, with which a program accepts a file as it is. The package's tests found that.

**Cost.** A read of one byte for each copy, and another `open` for `get`. A program's own copying loop still meets the error at its first read.

**Test.** `test_the_package_empties_no_destination_for_a_copy_of_an_unreadable_file` in `testing/regressions/test_short_saves.py`.
