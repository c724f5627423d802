# One client can claim every volume's room

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** A client that might write only volume 1 said that it had buffered 1 TiB. Writes in volume 0 then gave `ENOSPC` on an empty cluster.

**Found by.** Reading the code, and then a test on a lab.

**Cause.** Meta counts the unsent bytes that an owner states, bounded only by the volume's quota (`meta/src/volume/room.rs`).

**Fix.** Meta counts no more unsent bytes than it has granted or could grant. The manager keeps a quarter of an even share for each volume, whatever the others ask for.

**Cost.** One volume of many can have at most three quarters of the pool promised at a time.

**Test.** `test_a_client_that_overstates_its_unsent_bytes_takes_no_room_from_other_volumes` in `testing/regressions/test_rights.py`.
