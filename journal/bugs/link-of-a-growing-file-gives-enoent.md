# `link` of an existing file gives `ENOENT` beside appends and `stat` calls

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** On one host, three processes appended to a file and called `fstat`. A fourth kept adding and removing a link, and 3 of 101 links failed.

**Found by.** Random mixes of calls on one file, on a lab.

**Cause.** After an `unlink` the kernel subtracts one from its count of links, even if the answer to a `stat` has just brought the new count. The answers that would correct the resulting 0 are ignored while the file grows, and the kernel refuses the link by itself.

**Fix.** From the moment that this host removes one of a file's several names, such answers are voided. The next lookup sets the count under the inode lock (`mount/src/adapter/links.rs`).

**Cost.** That lookup takes a [settle](../settled-sizes.md).

**Test.** `test_a_file_can_be_linked_beside_appends_and_stats` in `testing/regressions/test_calls_beside_mappings.py`.
