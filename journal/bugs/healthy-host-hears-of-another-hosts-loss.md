# A healthy host gets `EIO` for writes that another host has lost

**Status:** partly fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A host died with unsynced writes to a file. Another host's `fsync`, `rename` or `link` of that file gave `EIO`, although only a host that has itself failed should see errors.

**Cause.** Two rules conflict. Those calls [must cover every write that has returned](sync-ignores-other-hosts-writes.md), on any host, or fail. A buffered write that has returned is only in its host's memory,
so after that host's death no call can make it durable. The call must then fail, or let a checkpoint with missing bytes pass for complete. Both rules hold only where no write is buffered.

**Fix.** For logs that several hosts have open, both now hold: [no write is buffered while another host has the file open to append](appenders-sync-hid-lost-appends.md).
A file that its owner had [only created or asked for](unused-grant-counted-as-lost-writes.md) reports nothing.

**Still open.** The error stays for the buffered writes of an owner, and of a slice under a range lease, because silent loss is worse. The rule for logs could be applied to every descriptor that is open for writing.
That would not end the error, since a `rename`, or a descriptor that is opened later, gives meta no warning. And it would end range leases, without which a checkpoint to one file [took three times as long](../range-leases.md).
A log's next writer gets the error too, [once](new-appenders-sync-hid-lost-appends.md), if the dead host had the log to itself.

A healthy host still gets the error with nothing lost where meta cannot tell:

- The host dies in an ordinary write, between telling meta and returning, or in the write that takes a range lease. Meta cannot know whether its answer arrived.
- It dies within 5 s of creating a file that it has not written, and the meta leader has changed since.
- It has had an append return early, and dies together with the meta leader.
- Below format level 4, it is a writer, and has not committed since a meta failover.

**Test.** `test_only_the_host_that_failed_sees_an_error` in `testing/regressions/test_write_guarantees.py` is expected to fail.
