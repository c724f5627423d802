# A file's creator that waits for a core takes its later size back

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A thread creates a file, and gets no core after the answer. Another host moves the file to another directory and extends it, and this host opens it there.
When the creator runs, Linux 6.12 sets the remembered size to 0 again, and an asynchronous read gives a false end of file.

**Found by.** Reading the kernel's source.

**Cause.** `fuse_create_open` and `create_new_entry` (`fs/fuse/dir.c`) pass `fuse_iget` an attribute version of 0, so the answer is always applied, and without the inode lock. The mount treated it as a lookup's answer, which it can void.
A `CREATE` also fetched the size before its node existed, so another host's growth between those two steps raised nothing. And a raise gave up on a node whose creator had not run for 10 s.

**Fix.** A lookup in another directory waits until the creator has run. A creation that finds a node holds its inode lock until then. The size is fetched once the node exists, and a raise waits for the creator without a limit
(`mount/src/adapter/sizes/creation.rs`).

**A wrong guess.** The first test created the file with `open`, and passed without the fix. That call checks a permission afterwards, whose `GETATTR` gives the kernel the true size again. `mknod` makes no such check.

**Test.** `testing/regressions/test_size_of_a_new_file.py`. It fails without the fix on Linux 6.12, where `make test-kernels` runs it, and not on 7.3.
