# `link` of an existing file gives `ENOENT` beside appends and `stat` calls

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** On one host, three processes appended to a file and called `fstat`. A fourth kept adding and removing a link, and 3 of 101 links failed.

**Found by.** Random mixes of calls on one file, on a lab.

**Cause.** Probably: a late answer to a `stat` gives the kernel the old count of links, which the `unlink` takes to 0. The answers that would correct it are voided while the file grows, and the kernel refuses the link by itself.

**Fix.** None has been built. Void the answers whose attributes were fetched before a link.

**Test.** `test_a_file_can_be_linked_beside_appends_and_stats` in `testing/regressions/test_calls_beside_mappings.py` is expected to fail, though not in every run.
