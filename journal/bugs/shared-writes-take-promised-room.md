# Writes to a shared file take the room that was promised to other writers

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** Two hosts filled one sparse file in stripes until the cluster was full. A third host's logs lost 3 to 5 MB of writes that had returned, and `fsync` gave `ENOSPC`.

**Found by.** Tests of the metadata service, on a lab.

**Cause.** A shared write into a chunk that is already bound asks for no room (`client/src/write/shared.rs`), although the chunk may be nearly empty.

**Fix.** While under 1% of the cluster or 4 GiB is free, each write to a shared file first asks meta for room.

**Cost.** A second round trip to meta for those writes, only on such a cluster. On a full one, a shared overwrite of 16 MiB gives `ENOSPC`, as an owner's does.

**Test.** `test_hosts_that_fill_a_shared_file_in_stripes_leave_other_writers_their_room` in `testing/regressions/test_room.py`.
