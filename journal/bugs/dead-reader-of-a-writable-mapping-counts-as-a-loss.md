# A dead host that had only loaded from a writable mapping made the file unreadable

**Status:** fixed. **Kind:** needless error. **Area:** the kernel's cache.

**How it showed.** A host reads a finished file through `numpy.memmap` in its default mode, `r+`, and dies. A later rename of the file, or of a directory above it, gives `EIO`, and the file is then unreadable until `sync FILE`.
This came with [the fix for a dead host's stores](directory-rename-ignores-losses.md).

**Found by.** An outside reading of that fix.

**Cause.** A store sends no request, so meta cannot tell a host that only loaded from one that stored.

**Fix.** A host now says whether it expects stores: it has written a page back, or some page read [looked blank](alternate-rows-passed-for-loads.md) (`client/src/mappers.rs`). The death of any other mapper fails one sync, rename or link.
It leaves the file readable, and closes and snapshots ignore it.

| Sign of a mapper that stores | Verdict |
|---|---|
| It has created, resized or written the file | It misses the ranks that fill an array which rank 0 has made. It also takes LMDB, which writes its file and only loads from the mapping, for one. |
| The file has changed lately | So has a data set that was just prepared. |
| The file has holes | Meta sees none inside a chunk, nor in a file that was filled with zeros first. |
| **It has read blank pages, or has written one back** | Chosen. A read of a hole is blank too. |

**What no fix can remove.** The kernel tells a FUSE mount of no store, so the one refusal stays: a host that has stored and died leaves the same traces as one that has loaded and died.

**Cost.** A wrong guess gives the wrong strength of report. A first change in place, to bytes that were not zeros, fails only one call if its host dies before any write-back. `shutil.move` then copies the file as it is.
A reader of a file with long runs of zeros still counts as storing.

**Test.** `test_a_dead_hosts_loads_do_not_make_a_finished_file_unreadable` in `testing/regressions/test_short_saves.py`, and `test_a_dead_hosts_loads_fail_one_call_and_its_stores_every_call` in `testing/regressions/test_unsaved_stores.py`.
