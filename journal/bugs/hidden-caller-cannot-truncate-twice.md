# A hidden caller's second truncate within a second fails

**Status:** open. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** One host appended to a log, and a process outside its mount's PID namespace emptied it with `truncate --size=0` after each record.
Every second command failed with `EINTR`, and changed nothing. The previous release accepted them all.

**Cause.** For a second after such a caller's truncate, the mount [does not rely on a raise](hidden-caller-races-with-a-refusal-or-a-truncate.md) of the remembered size, since
the kernel may have yet to apply the truncate. So the old length is still a possible remembered size at the next `open`, and an `ftruncate` to it is [ambiguous](valid-calls-fail-with-no-fault.md).

**Fix.** None has been built. Relying on the raise would let the kernel's own truncate remove another host's records, which is worse. The release of the first caller's descriptor would prove that
an `ftruncate` has been applied, but `O_TRUNC` and `truncate` by name come without one. For those the mount would have to take the kernel's inode lock at the next `open`.
Repeat the call, or empty the file with `O_TRUNC` or by name.

**Test.** `test_a_hidden_caller_can_empty_another_hosts_log_again_at_once` in `testing/regressions/test_stale_kernel_state.py`, which is expected to fail unless each turn takes over a second.
