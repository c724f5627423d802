# On two busy cores, an append can give `EINTR`, and `make test` fails

**Status:** open. **Kind:** broken promise. **Area:** other.

**How it showed.** `make test` was confined to two cores of a busy machine, and four tests failed. In two chaos tests, an append on an ordinary mount
gave `EINTR` after 1.3 and 2.1 s. In a third, a rename gave `EIO` three seconds after its mount had aborted. In
`history_is_linearizable_through_kills`, the final read of a replica timed out. The same commit passed on 30 cores.

**Cause.** The `EINTR` is probably the limit of one second on [inspecting a caller](users-memory-hung-the-mount.md), which also counts time spent
waiting for a core. The mount then refuses the write, with nothing changed, as it does for a hidden caller. The other two failures have not been
traced.

**Fix.** Not yet attempted. Count only the time for which the inspection is blocked.

**Test.** None that shows it every time. `taskset -c 0,1 make test` showed it in its one run.
