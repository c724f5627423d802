# An append can give `EINTR` on a host whose mount was frozen, or keeps crashing while it is cut off

**Status:** open. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** `catena-test races --seconds 45 --faults expiry,crash` found one such append in each of two runs out of three that ended. Neither wrote anything.
With seed 687431 it had waited behind a punch that failed. With seed 475118 it came 1 ms after its `open`, which had waited 46 s, and no other call of that host was using the file.

A freeze of the serving process for 8 to 9 s shows it too, with no crash or partition. Logs that were open for reading were opened for appending during the freeze, and up to 24 of 24 first appends gave `EINTR`. Freezes of 3 s and 12 s did not.

So does an append that waits behind another call through such a freeze: in 4 of 30 runs on a busy machine, 3 of them at `59ebed6e`. In each of those, the mount found a meta server that no longer led.

Chaos with seed 707506, on four overloaded cores, showed it with no partition. The serving process crashed three times in 4 s while a storage server was down, and no successor caught up before the first one's lease ended.
[Its case after an upgrade](handover-cut-the-supervisors-deadline.md) is fixed.

**Found by.** Chaos, the races, the regression tests, and for the freeze an outside test of the core.

**Cause.** Not traced. Both fit [the refusal of an append that has read the inflated size](append-took-the-inflated-size.md). A punch does not lower that size before it gives up the inode lock.
And [the supervisor](../inflating-from-the-supervisor.md) can inflate a size while a successor is catching up, before its search has found a descriptor that has only just been opened. That second way is new in 0.4.0.
By reading, the freeze takes the second way: a waiting `open` has no descriptor for the supervisor to find, and the woken process answers it without lowering the size (`open_found` in `mount/src/adapter/open.rs`).

**Fix.** None has been built. Lower the size before a punch is answered, and make an `open` for writing wait while the supervisor's inflation is near.

**Test.** `test_a_log_that_is_opened_while_the_serving_process_is_frozen_can_be_appended_to` in `testing/regressions/test_needless_write_errors.py` is expected to fail. `test_an_append_behind_another_call_gets_the_true_size_when_the_process_wakes` in `test_sizes_without_a_serving_process.py` sometimes fails, and a wrong position still fails the run. The punch's order has not been forced. The seeds do not fix the timing: an earlier run of 475118 had not ended after 130 s, which was not traced either.
