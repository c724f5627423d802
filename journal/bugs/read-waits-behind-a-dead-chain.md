# A read waits behind a dead chain that it does not need

**Status:** open. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** While large reads waited for a chain, a read of another file was delayed for two seconds by meta. It then waited until the chain
returned.

**Cause.** A slow read gives up its memory, and queues for the 32 MiB that stalled reads share. Two reads of the dead chain hold that for ever.

**Fix.** Not yet attempted. Let those reads yield too, so that every stalled read is tried in turn.

**Test.** `test_a_read_that_meta_delayed_does_not_wait_for_other_files_chains` in `testing/regressions/test_mount_hangs.py`.
