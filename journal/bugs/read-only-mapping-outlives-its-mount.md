# A read-only mapping gives old bytes for ever after an orderly stop of its mount

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A mount got SIGTERM, as at a restart of its service. Another host then overwrote a file and synced. A mapping on the first host still gave the old bytes, where the documents promise `SIGBUS`.

**Found by.** Tests of a mount's calls beside other hosts and faults, on a lab.

**Cause.** `end_stores` in `client/src/read/pages.rs` dropped only the pages of writable files, and the leases were then given back.

**Fix.** It drops the pages of every open file.

**Cost.** A program that goes on using such a mapping, or that runs from the mount, gets `SIGBUS`.

**Test.** `test_a_read_only_mapping_gives_no_old_bytes_after_an_orderly_stop_of_its_mount` in `testing/regressions/test_stale_mappings.py`.
