# A punch on a host that reaches no storage server blocks other hosts

**Status:** open. **Kind:** hang. **Area:** writes, locks and syncs.

**How it showed.** A host was cut off from every storage server, but not from meta. It punched 20 bytes out of the middle of a file. The punch waited, and so did another host's `read`, `stat`, `write`, `chmod` and `unlink` of that file.
The read still waited after 30 s. In release 0.2.0 meta relays the punch, and the calls return.

**Found by.** The outside check of the promises, on a lab.

**Cause.** By reading: a punch that ends inside a chunk first reads its range, so as to write no zeros beyond the stored bytes (`without_trailing_zeros` in `client/src/write/holes.rs`).
[Meta relays writes](../relayed-writes.md), but not that read. The host owns the file meanwhile, and its lease does not expire.

**Fix.** None has been built. The read could give up when the chain cannot be reached, since a punch already goes on without bytes that it cannot read.

**Test.** `test_a_punch_on_a_host_without_storage_does_not_block_other_hosts` in `testing/regressions/test_relayed_punches.py` is expected to fail.
