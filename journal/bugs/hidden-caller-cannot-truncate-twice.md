# A hidden caller's second truncate within a second failed

**Status:** fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** One host appended to a log, and a process outside its mount's PID namespace emptied it with `truncate --size=0` after each record.
Every second command failed with `EINTR`, and changed nothing. The previous release accepted them all.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** For a second after such a caller's truncate, the mount [does not rely on a raise](hidden-caller-races-with-a-refusal-or-a-truncate.md) of the remembered size, since
the kernel may have yet to apply the truncate. So the old length was still a possible remembered size at the next `open`, and an `ftruncate` to it was [ambiguous](valid-calls-fail-with-no-fault.md).

**Fix.** If another host has extended the file in that second, an `open` for writing first takes the kernel's inode lock, which proves that the truncate has been applied. It then raises the size again.

**Cost.** A mount that [cannot take the lock](../followed-sizes.md#raising-under-the-inode-lock) waits out the second in that `open`. The same goes for an `open` after `touch` or `chmod`.

**Test.** `test_a_host_can_empty_another_hosts_log_again_at_once` in `testing/regressions/test_stale_kernel_state.py`, with and without the lock.
