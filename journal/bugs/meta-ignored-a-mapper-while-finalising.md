# Meta ignored a mapper that had heard of a new format level first

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** A file was mapped before `catena upgrade finalise`. Seconds after it, a rename published the file without that host's stores, which were lost when the host died.

**Found by.** CI, in `test_a_mapping_from_before_finalising_is_saved_by_a_rename`, and an outside test of mappings under faults. On an idle machine its steps nearly always gave meta's and the host's timers the same phase. Beside busy loops it failed 39 of 60 runs, and with the fix none of 60.

**Cause.** Hosts and meta each ask the manager for the format level every 2 s. A host that heard first sent its [registration](mappings-that-were-not-registered.md). Meta, still at the old level, could not store it, dropped it, and answered that it was done. The host never sent it again.

**Fix.** Each report about a mapping names the feature that it needs. The client and meta both consult that, and meta makes the call wait until it has the level too. The manager tells nobody of a level before it is committed, so meta is sure to follow. The reports of locked mappings had the same race at level 6. The other call that a client sends only from some level, the report of a refused write, is kept in memory until the level allows storing it.

**Cost.** While finalising, a mapping's first page fault can wait 2 s.

**Test.** The same test, in `testing/regressions/test_unsaved_stores.py`. Its new case cuts meta off from the manager until the host has heard, and fails without the fix.
