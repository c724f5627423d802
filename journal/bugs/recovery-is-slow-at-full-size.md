# Repair, reboots and fences may miss their limits at full size

**Status:** open. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** On saturated drives a repair got 20 MiB/s from each source, and not its documented share, which would be nine hours for one chain.
By reading, a rebooted server can take longer to open its indexes than the ten minutes before a rebuild, fencing a wide file threatens the limit of 13 s, and deletion falls behind if a delete takes over 11 ms.

**Found by.** A review of the system at its intended size.

**Cause.** These bounds are constants, whatever the cluster's size: a repair's bytes in flight (`storage/src/target/mod.rs`), the 32 chains that a job handles at once (`meta/src/worker.rs`) and the collector's deletes (`meta/src/collector.rs`).
A server opens all its indexes at once (`storage/src/bays.rs`).

**Fix.** Only a shared log is spared so far: [its dead appender costs one fence](../dead-appenders.md). Derive each bound from the limit that it must keep.

**Test.** None, because it needs many full drives and an idle machine.
