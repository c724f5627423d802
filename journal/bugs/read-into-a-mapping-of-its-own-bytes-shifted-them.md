# Python: a read into a mapping of the bytes that it read shifted them twice

**Status:** fixed. **Kind:** wrong answer. **Area:** other.

**How it showed.** A process mapped a file through a mount, and read 1,000 bytes at offset 100 into the start of the mapping. The file then began with the bytes from offset 200.

**Found by.** A tester who attacked the fixes to the Python package.

**Cause.** [The fix for a hang](read-into-the-files-own-mapping-never-ended.md) let such a read end. But its abandoned first attempt had already changed the file, and the second read that change. The parts of a long read could also overwrite each other's source.

**Fix.** A request whose buffer maps the file that it reads fills memory of its own, which is copied when the whole batch has been read. The kernel says which inode a buffer maps.

**Cost.** None for `bytes`, and a look at the owner of a `bytearray`, `BytesIO` or numpy array. Other buffers, such as tensors, cost one `open` for each batch and one `ioctl` each. Before Linux 6.11 they cost one reading of `/proc/self/maps` for each batch. Not measured. Only a mapping of the same file, or a process with no `/proc`, pays for a copy.

**Test.** `test_a_read_may_move_bytes_within_a_mapping_of_its_file` in `python/tests/test_files.py`.
