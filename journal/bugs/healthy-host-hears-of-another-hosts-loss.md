# A healthy host gets `EIO` for writes that another host has lost

**Status:** partly fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A host died with unsynced writes to a file. Another host's `fsync`, `rename` or `link` of that file gave `EIO`, although only a host that has itself failed should see errors.
The outside check of the promises got it from 10 calls on 4 files in which no byte was missing. One host had been frozen half a second after its write, and the refused `link` made that intact file unreadable.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Two rules conflict. Those calls [must cover every write that has returned](sync-ignores-other-hosts-writes.md), on any host, or fail. A buffered write that has returned is only in its host's memory,
so after that host's death no call can make it durable. The call must then fail, or let a checkpoint with missing bytes pass for complete. Both rules hold only where no write is buffered.

**Fix.** For a file that several hosts have open for writing, both now hold. A host tells meta while it has such a descriptor (`client/src/write/writers.rs`). Meta then has any other owner commit each write before it returns,
and answers other hosts' appends only once they are written. A write that is in progress when its host dies then counts as no loss either. This began as [a rule for logs](appenders-sync-hid-lost-appends.md).
A file that its owner had [only created or asked for](unused-grant-counted-as-lost-writes.md) reports nothing.

**Cost.** Beside another host's idle descriptor, overwrites of 100 bytes fell from 9,500-34,200 a second to 91-106. Three hosts wrote slices of one file with `O_WRONLY` at 217-407 MiB/s, against 279-378 before.
Creating small files was no slower. These are three alternating runs of test builds, on 32 cores that were five times overloaded.
A host with a cached or owned lease reports in the release of that lease, so a file that one host uses needs no more messages. Otherwise the first `open` for writing and the last `close` each make a call to meta, and the `open` waits for another host's buffered writes.
One request and two fields are new in protocol 8.

**Still open.** The error stays for writes that were buffered while the healthy host had no descriptor for writing, because silent loss is worse. A `rename`, or a descriptor that is opened later, gives meta no warning.
For a second after a copy of its only such descriptor is closed, a host does not count either. Nor does it after a meta failover or the end of its lease, until it has joined again.
It also stays for a slice under a range lease. Without those a checkpoint to one file [took three times as long](../range-leases.md), and one that lacks a dead host's slice is of no use to the others.
A log's next writer gets the error too, [once](new-appenders-sync-hid-lost-appends.md), if the dead host had the log to itself.

A healthy host still gets the error with nothing lost where meta cannot tell:

- The host dies in a write that it may buffer, between telling meta and returning, or in the write that takes a range lease. Meta cannot know whether its answer arrived.
- It dies within 5 s of creating a file that it has not written, and the meta leader has changed since.
- It has had an append return early, and dies together with the meta leader.
- Below format level 4, it is a writer, and has not committed since a meta failover.

**Test.** `test_a_host_that_dies_in_a_write_leaves_no_error_for_another_that_reads_and_writes` and `test_only_the_host_that_failed_sees_an_error` in `testing/regressions/test_write_guarantees.py`.
The latter's case `only to read` is expected to fail.
