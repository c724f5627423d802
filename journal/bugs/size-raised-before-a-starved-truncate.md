# The remembered size was raised before a starved truncate had lowered it

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** It was found by reading. After a truncate on this host and a growing write on another, `sendfile` and asynchronous reads could stop at the truncate's size.

**Found by.** A reading of the code; whose is not recorded.

**Cause.** The kernel applies a truncate's reply when its caller next runs. So before the mount raises [the remembered size](../remembered-size.md), it waits until that caller has run.
It gave up after about a second, raised the size, and relied on it. A caller that got a core only later undid the raise.

**Fix.** The mount waits for as long as the caller waits for a core. It [cannot do so for a hidden caller](hidden-caller-races-with-a-refusal-or-a-truncate.md).

**Cost.** While such a caller has no core, `stat` of the grown file on its host waits, and so does the other host's growing write. [A user who may write the file can cause that](starved-caller-holds-up-a-growing-file.md) by starving her own thread,
so [the number of such waits is limited](starved-caller-took-all-the-threads.md).

**Test.** `test_the_remembered_size_is_not_raised_until_a_truncate_has_had_a_core` in `testing/regressions/test_stale_kernel_state.py`. It makes `/proc` show a caller that waits for a core, and checks that the raise waits.
