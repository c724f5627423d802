# A punch hung on a host that had lost the storage servers

**Status:** fixed. **Kind:** hang. **Area:** writes, locks and syncs.

**How it showed.** A host could reach meta, but no storage server. Its punch of a few bytes waited until the partition ended, and so did every other host's call on that file. No release has this bug.

**Found by.** The outside check of the promises.

**Cause.** [An earlier fix](punch-writes-zeros-without-room.md) made a punch read the bytes that it replaces. That read was of the kind that is never relayed through meta, and the host could not give the file up meanwhile.

**Fix.** The punch reads with `fetch_as_writer`, which uses the relay. Every other read that a change depends on already does. Only a program's own reads wait for the partition to end, and a recall does not wait for those.

**Cost.** During such a partition, meta relays up to one chunk for each end of a punch.

**Test.** `test_a_punch_on_a_host_without_storage_servers_holds_up_nobody` in `testing/regressions/test_relayed_changes.py`.
