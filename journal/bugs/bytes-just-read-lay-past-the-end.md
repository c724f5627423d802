# Bytes that `pread` had just returned lay past the end of the file

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** While another host's append had yet to return, `pread` gave the new bytes. The same thread's next `sendfile` or asynchronous read then reported the end of the file, and its mapping gave `SIGBUS`.

**Found by.** The outside check of the promises.

**Cause.** A size is published before its followers are told, and a read raised nothing.

**Fix.** A read that ends past the kernel's size [raises it first](../shown-sizes.md).

**Cost.** The first read of new bytes sends the kernel one notification, and in a shared file asks meta for the size.

**Test.** `test_bytes_that_pread_has_returned_are_inside_the_file_for_every_read` in `testing/regressions/test_every_read_agrees.py`.
