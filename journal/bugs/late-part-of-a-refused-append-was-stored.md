# The last part of a refused append was stored

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A hidden caller appended 17 MiB with `io_submit` and `RWF_APPEND`, after another host had appended exactly 16 MiB. The call gave `EINTR`, but the file had gained its last 1 MiB.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The kernel sent the second part only after the first had been refused, so the mount [took it for a new call](refused-long-append-leaves-a-part.md). Its offset was the file's size, so it passed.

**Fix.** If the latest write filled its request and was refused, a write that begins where it ended is refused too, unless it has the bytes of a refused write and so repeats one.
A late part that has the very same 16 MiB as a refused one is therefore taken for a repetition, which is part of [what is still open](refused-long-append-leaves-a-part.md).

**Cost.** A new write by a hidden caller that starts just there gives `EINTR` once.

**Test.** `test_a_refused_long_append_leaves_no_part_and_can_be_repeated` and `test_a_long_asynchronous_append_is_in_order_even_if_a_part_starts_at_an_old_size` in `testing/regressions/test_inspected_callers.py`.
