# A create on a host that was frozen past its lease took effect twice

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** In `catena-test races --faults pause --seed 596849`, a mount was frozen for 14 s during an `open` with `O_CREAT`. Another host removed the new file meanwhile. The `open` then succeeded, and the name was back, as an empty file.

**Found by.** `catena-test races`.

**Cause.** `Client::create` opens the inode that it has made, which gave `ESTALE` if the inode had gone since. The kernel then repeats the whole call, as in [a similar bug](create-is-applied-twice.md).

**Fix.** Once a call has changed something, the client turns `ESTALE` into `EIO`, as it already did `EINTR`. That also covers the request for a file's attributes that can follow a truncate.

**Test.** `test_a_create_that_is_answered_while_its_host_is_frozen_takes_effect_once` in `testing/regressions/test_write_guarantees.py`.
