# A creator that waited for a core could take back a later size

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** It has not shown. A thread creates a file, and gets no core after the answer. Another host moves the file to another directory and extends it, and this host opens it there.
When the creator runs, Linux 6.12 sets the remembered size to 0 again. Asynchronous reads then end early, and an `RWF_APPEND` write is taken for one at offset 0.

**Found by.** Reading the code.

**Cause.** `fuse_create_open` and `create_new_entry` pass `fuse_iget` an attribute version of 0, so the answer is always applied, and without the inode lock. The mount treated it as a lookup's answer, which it can void.
A `CREATE` also fetched the size before its node existed, so another host's growth between those two steps raised nothing. And a raise gave up on a node whose creator had not run for 10 s.

**Fix.** A lookup in another directory waits until the creator has run. A `CREATE` that finds a node holds its inode lock until then. The size is fetched once the node exists, and a raise waits for the creator without a limit
(`mount/src/adapter/sizes/creation.rs`).

**Test.** `testing/regressions/test_size_of_a_new_file.py` starves a creator in that way. On Linux 7.3 it passed before the fix too, so the fix rests on the source of 6.12.
