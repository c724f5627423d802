# For a second after a writer closes a copy of its descriptor, other hosts' writes are not durable

**Status:** open. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** Two hosts had a file open for writing. One ran a child process, which closed its copy of the descriptor. The other then wrote four bytes, and died. The bytes were lost, and the first host's `fsync` gave `EIO`.

**Found by.** An outside test of the clients.

**Cause.** By reading: every `FLUSH` of a host's only writable handle withdraws it as a writer (`client/src/file.rs`), although the file is still open. It reports again at its next write, or after about a second (`client/src/write/writers.rs`). Meanwhile meta lets other hosts buffer.

**Fix.** None has been built. Withdraw only at `RELEASE`, or have meta ask the withdrawn writer before it lets another host buffer.

**Test.** `test_a_write_is_durable_although_another_writer_has_closed_a_copy_of_its_descriptor` in `testing/regressions/test_side_effects_of_stalls.py` is expected to fail.
