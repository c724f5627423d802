# Writers of a volume that was down stopped large writes to the others

**Status:** fixed. **Kind:** broken promise. **Area:** hangs and stalls.

**How it showed.** With one volume's meta server dead and 30 threads writing 8 MiB each there, a write to another volume waited until the first was back.

**Found by.** A test of volumes that fail apart, on a lab.

**Cause.** The waiting writes kept all of the mount's memory for writes, and for joining them.

**Fix.** Once such a budget has not changed for half a second, each volume has a reserve of 16 MiB.

**Cost.** Up to 16 MiB of memory for each volume, during a stall.

**Test.** `test_writers_of_a_volume_that_is_down_stop_no_write_to_another` in `testing/regressions/test_call_memory.py`.
