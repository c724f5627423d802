# A descriptor's `fsync` succeeded over writes that were dropped while it was open

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A coordinator kept a checkpoint open while a rank died with unsynced writes. Another host's `fsync` reported that, and so cleared the file's error.
The coordinator's `fsync` and `rename` then succeeded if its mount had been upgraded or had crashed meanwhile. So did those of a Python file that read through the proxy, or that a child had inherited.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A handle reports every loss that is later than the one it knew of when it was opened. A successor did not get that number, and assumed that the handle knew of all.
A Python file synced through a new handle, which did too.

**Fix.** The number is saved in the recovery table. After a report it is saved only [once the kernel has the answer](second-sync-and-a-crash-hid-a-loss.md), so that a sync which is served again after a crash fails again.
A Python file keeps its number, and gives it to whichever handle syncs.

**Cost.** After a crash just behind its report, a descriptor can report that loss once more. One that the previous release opened, in a mount or in a read proxy, can report an earlier loss once.
There is one new recovery record, and one new request to the read proxy.

**Test.** `test_a_descriptor_hears_of_a_loss_although_its_mounts_process_is_replaced` and `test_a_python_file_hears_of_a_loss_that_another_host_has_reported` in `testing/regressions/test_write_guarantees.py`.
