# Python: a move between volumes dropped owners, times and extended attributes

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** Root moved a user's private file to another volume with `fs.mv`. The copy belonged to root, had a new modification time and no extended attributes, and the original was gone.

**Found by.** An outside tester of the clients.

**Cause.** The move copied only the bytes and the mode.

**Fix.** Files and directories get the original's extended attributes, and then its owners, mode and times in one call, [as far as the caller may give them](../../docs/python.md).
That call names the inode, so that nobody can put another file in the copy's place and become its owner.

**Cost.** Up to two more calls to meta for each file, and two for each extended attribute. Not measured.

**Test.** `test_a_move_between_volumes_keeps_what_attributes_it_may` in `python/tests/test_fsspec.py`.
