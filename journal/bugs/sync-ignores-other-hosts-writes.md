# `fsync` or a rename succeeded, and another host's earlier writes were then lost

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** One host wrote a file. Another synced or renamed it, and the first host died. The file was empty. Slices and appends were lost in the same way,
and so were the writes of a second client in one Python process.

**Found by.** The outside check of the promises.

**Cause.** A sync or a rename made only its own client's writes durable. Only the writer's own host knew of writes that it had dropped.

**Fix.** `fsync`, `rename` and `link` now have meta recall another owner's lease and other hosts' range leases, and wait for pending appends. If a writer is lost or gives up instead, meta records that the file
has dropped writes, and those calls fail on every host until one sync has reported it or the file is emptied. An owner keeps its lease after a sync, so its death alone does not show that anything was lost.
Failing in that case too would have failed the rename of every checkpoint whose writer died after syncing it. So an owner now tells meta before its first write after a commit.

**Cost.** [A healthy host can get `EIO`](healthy-host-hears-of-another-hosts-loss.md) because another has failed, though [a log's appenders do not](appenders-sync-hid-lost-appends.md).
An owner's first buffered write after a sync, or after the host's own periodic commit, waits for one commit at meta, so it also waits while meta is out of reach. Synchronous writes and stores to a mapping do not. `fsync` of a shared file makes one more call,
and waits for other hosts' buffered writes, or for their leases to end. Three new requests in protocol 8, and a new record at format level 4. At level 3 a new meta leader forgets the losses, and reports one
for any owner that dies before its next commit. A client of protocol 7 is not told of other hosts' losses.

**Test.** The tests in `crates/catena/tests/files/syncs.rs`, such as `a_sync_a_rename_and_a_link_make_another_hosts_writes_durable`, and those in `crates/meta/src/volume/tests/syncs.rs`.
