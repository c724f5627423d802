# A healthy host gets `EIO` for writes that another host has lost

**Status:** open. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A host died with unsynced writes to a file. Another host's `fsync`, `rename` or `link` of that file gave `EIO`, although only a host that has itself failed should see errors.

**Cause.** Two rules conflict. Those calls [must cover every write that has returned](sync-ignores-other-hosts-writes.md), on any host, or fail. A buffered write that has returned is only in its host's memory,
so after that host's death no call can make it durable. The call must then fail, or let a checkpoint with missing bytes pass for complete. Both rules could hold only if every write waited for the drives.

**Fix.** None for a real loss: the error stays, because silent loss is worse. It has been [narrowed](dead-host-failed-unrelated-syncs.md), so that a log's appenders do not hear of lost appends.
A healthy host still gets the error with nothing lost where meta cannot tell:

- The host dies within about 5 s of creating a file that it has not written, unless it used `O_SYNC`. Telling meta of the first write would add a commit to the writing of every new file.
- It dies during an ordinary write, between telling meta and returning, or during a slice's write that holds a range lease.
- It dies during a `close` or a sync, after the bytes are safe and before meta has been told.
- It is a writer of a shared log, and dies together with the meta leader. Appenders are not told.
- Below format level 4, it is an owner, and has not committed since a meta failover.

An appender is also told of appends that an owner took for ordinary writes: those through `RWF_APPEND` or `F_SETFL`, on a descriptor that has not appended while the file was shared.

**Unexplained.** In one chaos run, a host that used `RWF_APPEND` on a shared log was silent for 16 s. Every host's `fsync` then gave `EIO` once, also through `O_APPEND`, although no record was missing.
The silent host's `close` succeeded, so chaos failed with "a failed write-back was forgotten". Perhaps that host's append held a range lease, which `unsynced_of` takes for ordinary writes.

**Test.** `test_only_the_host_that_failed_sees_an_error` in `testing/regressions/test_write_guarantees.py` is expected to fail.
