# Some stalls exceeded their targets, and one `EIO` is unexplained

**Status:** open. **Kind:** broken promise. **Area:** other.

**How it showed.** Long experiments measured 3.1 to 3.3 s for a dead machine, where the target is 3 s; 1.25 to 2.7 s for an upgrade of a mount, where
it is 1 s; and 13 to 24 s for an append on saturated links, where it is 10 s. One test that kills the meta leader gave `EIO` once, on a machine that
was short of processor time.

**Cause.** [Limits](../../docs/limits.md#stalls-that-exceed-their-targets) links to each measurement. The `EIO` [was never
explained](../eio-under-starvation.md), because that run kept no log.

**Fix.** Not yet attempted. Shorten the failover of a machine that has several leaders, and the write-back of mapped pages before an upgrade.

**Test.** None, because the `EIO` has never recurred, and the stalls are rare outliers that need an idle machine or rate-limited links to tell from
noise. The scripts in `testing/measure` measure them.
