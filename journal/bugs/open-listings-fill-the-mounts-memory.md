# A user's unfinished listings fill a mount's memory

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** An ordinary user opened one directory of 1,500 long names again and again, and read its first entries through each descriptor. The serving process grew by 370 KiB for each, to 2.6 GiB at 7,100 descriptors.
The user's own process took 30 MiB. When each descriptor was closed at once, the mount stayed at 51 MiB.

**Found by.** Tests of the statements in docs/security.md, on a lab.

**Cause.** By reading: each handle's cursor, in `client/src/handle/cursor.rs`, keeps a page of entries of its own, which counts against no budget.

**Fix.** Once a process keeps 32 MiB of pages, further listings fetch 128 names at a time and keep nothing between calls.

**Cost.** In that state each `getdents` takes a round trip to meta.

**Test.** `test_a_users_unfinished_listings_take_little_of_the_mounts_memory` in `testing/regressions/test_stated_bounds.py`.
