# One corrupt block and a rejoin blocked a chunk for ever

**Status:** fixed. **Kind:** hang or crash. **Area:** drives and chains.

**How it showed.** A chunk was being overwritten while a server rejoined, and the tail had a flipped bit. All reads and writes of
the chunk hung.

**Found by.** An independent review of the drives and chains.

**Cause.** The write waited for the joiner's copy, and the copy for the tail's repair. The repair was an ordinary read, which
waited for the write.

**Fix.** A repair has a request of its own, `ReadStored`. It reads a version that the drive has, committed or staged, and needs no
lease and no answer from the tail.

**Cost.** A new request between servers. A server of the previous release is still asked with an ordinary read.

**Test.** `test_a_corrupt_block_at_the_tail_does_not_block_a_rejoin_during_overwrites` in
`testing/regressions/test_corrupt_blocks.py`.
