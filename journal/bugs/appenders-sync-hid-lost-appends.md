# An appender's `fsync` succeeded although another host's appends were lost

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** Two hosts had a log open with `O_APPEND`. One appended and died. The other's `fsync` succeeded, and the record was gone. If the dead host had used `RWF_APPEND`, the `fsync` gave `EIO` instead.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A sync must cover every host's writes, and a healthy host must get no error. A host that buffered appends could keep only one of those rules, and [the second had been chosen](dead-host-failed-unrelated-syncs.md).

**Fix.** There is no such loss any more. A host tells meta while it is an *appender*, that is, while it has a descriptor that appends to the file. Meta then keeps the file shared, grants other hosts no range lease,
has an owner commit each write, and answers an append only once it is written. The tree names the hosts whose appends have returned early, so a new leader assumes no loss for any other.

A log must not stall behind a checkpoint, so a small append still returns early once the backlog is half a second late. Meta has its bytes, and it is lost only if the leader dies with its host. The appenders are then told.
So are [those that open the log after a loss](new-appenders-sync-hid-lost-appends.md).

**Cost.** Small appends from several hosts are about 14 times slower. `catena bench append --seconds 2` made 481 a second on two mounts and 1,562 on eight, where it had made 7,333 and 19,885
(one run each, on a busy machine). That wait serves only the case in which a host and the leader die together: with `LATE_AFTER` at zero the speed returns, and the appenders then get `EIO`. One idle appender slows another host's writes of 100 bytes from 15,600 to 120 a second (hidden callers, a busy machine). A lone appender is as fast as before.
An `open` with `O_APPEND` makes a call to meta, and waits for another host's buffered writes. One request, one reply and a field of the claim are new in protocol 8.

**Test.** `a_host_that_dies_beside_an_appender_has_lost_no_write` in `crates/catena/tests/files/syncs.rs`, the tests named `beside_an_appender_...` and `an_appender_is_told_of_a_loss_that_it_could_not_prevent`
in `crates/meta/src/volume/tests/syncs.rs`, and `test_a_logs_other_writers_see_neither_an_error_nor_a_loss_when_one_dies` in `testing/regressions/test_write_guarantees.py`.
