# A volume that is down blocks the directory that it is grafted in

**Status:** open. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** Volume 1's meta server was dead, and a `stat` below `/volume-1` waited, on a host that had not yet used that name.
`mkdir /new` there waited too, and behind it `ls /` and reads in volume 0.

**Found by.** Tests of the metadata service, on a lab.

**Cause.** The lookup of a graft asks the other volume for its root (`client/src/names/namespace.rs`), while the kernel holds the parent's lock.

**Fix.** None has been built. Answer that lookup without the other volume, with attributes that expire at once, and wait in the next request.

**Test.** `test_a_lookup_in_a_volume_that_is_down_does_not_hold_up_the_directory_above_it` in `testing/regressions/test_grafts.py` is expected to fail.
