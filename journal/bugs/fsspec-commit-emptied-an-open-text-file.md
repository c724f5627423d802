# Python: a transaction committed an open text file as empty

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A program wrote a text file in a transaction, and closed it after the transaction. Every call succeeded, and an empty file replaced the old one.

**Found by.** An outside tester of the clients.

**Cause.** The commit closed the binary file while the text file around it still held the text. A text file ignores `close` if the file under it is closed.

**Fix.** The commit first flushes the text file and ends the compressed stream that `open` has made. It then syncs and renames the file, but leaves it open, so a buffer that the package does not know can still write to it or get an error.

**Cost.** A binary file that is open at the commit now accepts later writes.

**Test.** `test_a_commit_includes_what_an_open_file_holds` and the test after it in `python/tests/test_fsspec.py`.
