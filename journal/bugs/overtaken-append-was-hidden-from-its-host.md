# A host's own append lay past a false end of file

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Two hosts appended at once, and synced. On the host whose record came second, `copy_file_range`, `sendfile` and asynchronous reads ended before that record, and a load gave `SIGBUS`. That lasted until the next `stat`.

**Found by.** The outside check of the promises, which compares those reads with `pread`.

**Cause.** The kernel adds a record's length to the size at which the append began. The other host's notice raised that size only past the other record, and no host was told of its own changes.

**Fix.** A host that follows the file [raises its size before it answers](../shown-sizes.md) an append that went to the true end.

**Cost.** While several hosts append to a file, an append on a host that also has it open for reading waits for the drives, and for one more call to meta.

**Test.** `test_a_host_reads_its_own_append_that_another_hosts_has_overtaken` in `testing/regressions/test_every_read_agrees.py`.
