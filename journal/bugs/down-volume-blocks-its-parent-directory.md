# A volume that was down blocked the directory that it is grafted in

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** Volume 1's meta server was dead, and a `stat` below `/volume-1` waited, on a host that had not yet used that name.
`mkdir /new` there waited too, and behind it `ls /` and reads in volume 0.

**Found by.** Tests of the metadata service, on a lab.

**Cause.** The lookup of a graft asked the other volume for its root's attributes, while the kernel held the parent's lock.
`mkdir -p /volume-1/run` makes such a lookup on any host. A `rename` or `rmdir` of the graft also asked the other volume, only to be refused by the parent's.

**Fix.** The lookup waits for 0.25 s at most, and is then answered with provisional attributes (`mount/src/adapter/grafts.rs`). The kernel asks for the true ones before it shows them
or checks a permission, and holds no lock while that request waits. `rename` and `rmdir` ask only the parent's volume.

The kernel does not ask again before `chmod`, `chown` or `utimensat`. With root as the provisional owner, the true owner would get `EPERM`. So the first caller is made the owner, the mount
repeats the check once the volume is back, and later lookups for these three calls wait as before.
At first the owner still got `EPERM` in 5 runs of 20, because the kernel ignored her lookup's reply while another request was correcting the node. That lookup now waits for the correction.
A review of the fix found two more mistakes. The mount did not repeat the check for user 0, who may lack every capability, as in a container. And nothing replaced the provisional owner
for a call through an `O_PATH` descriptor. A thread now does that when the volume returns.

**Cost.** While a volume is down, each lookup of its graft can hold the parent's lock for 0.3 s, or for 50 ms once the host's lease has ended. `statx` with `AT_STATX_DONT_SYNC` can show the provisional attributes.
Until the volume returns, its root's owner [can get `EPERM` through an `O_PATH` descriptor](provisional-owner-refuses-a-path-descriptor.md).

**Test.** `test_a_lookup_in_a_volume_that_is_down_does_not_hold_up_the_directory_above_it` in `testing/regressions/test_grafts.py`, and the four tests after it.
