# One descriptor's `fsync` hid a dead host's lost writes from all the others

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** Several hosts had a checkpoint open, and one died with unsynced writes. The first `fsync` on any host gave `EIO`. Every other one succeeded, including that of the host that then published the file.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Meta forgot a loss at its first report, whoever got that report. Linux reports a failed write-back to every descriptor that was open.

**Fix.** Meta remembers the latest loss that has been reported, and a descriptor remembers that value from its `open`. Its `fsync` fails once if the value has risen. The first report recalls the file's names leases, so that a later `open` knows of it.
A sync that is killed before meta has recorded its report withdraws the report.

A rename or a link sees only a loss that no sync has reported. So did [a descriptor that had outlived its mount's process](open-descriptor-missed-a-loss.md), until a later fix.

**Cost.** The first report waits for the recall, and its caller cannot be killed while meta has the request and does not answer. A file that has had a loss keeps one small record until it is emptied or removed.

**Test.** `every_descriptor_that_is_open_reports_a_dead_hosts_writes_once` in `crates/catena/tests/files/syncs.rs`.
