# After a meta failover, an owner buffered writes although another host had the file open for writing

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** Two hosts had a file open for writing, so each write should have been durable when it returned. Just after a failover, three of the owner's writes returned from its buffer.
A second fault then dropped two of them. Its `fsync` did report that.

**Found by.** [The simulator of files](../file-simulator.md), in one of a few thousand seeds.

**Cause.** A new leader learns who has a file open only as each host rejoins. It let an owner buffer until then.

**Fix.** The owner of a file that is older than the leader's term writes through until every host has rejoined or lost its lease.

**Cost.** If a host dies together with the leader, that lasts for up to 11 s. An owner that was already buffering goes on until its next commit.

**Test.** `an_owner_buffers_nothing_until_every_host_has_rejoined`, in `crates/meta/src/volume/tests/syncs.rs`.
