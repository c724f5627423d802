# A dead host that had only loaded from a writable mapping makes the file's next rename fail

**Status:** open. **Kind:** needless error. **Area:** the kernel's cache.

**How it showed.** A host reads a finished file through `numpy.memmap` in its default mode, `r+`, and dies. A later rename of the file, or of a directory above it, gives `EIO`, and the file is then unreadable until `sync FILE`.
This came with [the fix for a dead host's stores](directory-rename-ignores-losses.md).

**Found by.** An outside reading of that fix.

**Cause.** A store sends no request, so meta cannot tell a host that only loaded from one that stored.

**Fix.** None has been built. A host that has neither created, resized nor written the file could count as a log's writer does: one refusal, and no effect on reads. Map data sets read-only.

**Test.** `test_a_dead_hosts_loads_do_not_make_a_finished_file_unreadable` is expected to fail.
