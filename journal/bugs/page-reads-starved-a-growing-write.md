# Another host's page reads starved a write that extended the file

**Status:** fixed. **Kind:** hang or crash. **Area:** the kernel's cache.

**How it showed.** One host called `sendfile` on a file in a loop. On another, a `pwrite` of 100 bytes past the end took up to 12 s, with no fault.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The contended file was shared, so the write needed a shared lease and then a reservation. The next page read recalled the lease between those
two calls, and meta refuses a reservation under a recalled lease. The write started again, until it happened to win the race.

**Fix.** After three such refusals a write asks for ownership, under which a recall waits for it. The longest of 374 writes then took 0.18 s.

**Test.** `test_a_file_can_be_extended_while_another_host_keeps_sending_it` in `testing/regressions/test_stale_kernel_state.py`.
