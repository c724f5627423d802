# A file's creator that waits for a core takes its later size back

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** It has not been seen. A thread creates a file, and gets no core after the answer. Another host moves the file to another directory and extends it, and this host opens it there.
When the creator runs, Linux 6.12 sets the remembered size to 0 again.

**Found by.** Reading the kernel's source.

**Cause.** `fuse_create_open` passes `fuse_iget` an attribute version of 0, so the answer is always applied. The mount treats it as a lookup's answer, which it can void.

**Fix.** None has been built. Make a lookup in another directory wait until the creator has run, and fetch the size once the node exists.

**Test.** None, because Linux 7.3, on which the tests run, does not show it.
