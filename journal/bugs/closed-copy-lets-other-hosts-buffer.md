# For a second after a writer closed a copy of its descriptor, other hosts' writes were not durable

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** Two hosts had a file open for writing. One ran a child process, which closed its copy of the descriptor. The other then wrote four bytes, and died. The bytes were lost, and the first host's `fsync` gave `EIO`.

**Found by.** An outside test of the clients.

**Cause.** Every `FLUSH` of a host's only writable handle withdrew it as a writer, although the file was still open. It reported again at its next write, or after about a second. Meanwhile meta let other hosts buffer.

**Fix.** A host withdraws only at `RELEASE` (`client/src/write/writers.rs`). The commit of a `close` still makes no report, because the cached lease that it leaves keeps other writers out, and the report goes with that lease.

**Cost.** Another writer's recall waits for the `RELEASE` until 250 ms after a `close`, and so for all of that time if only a copy was closed. In a shared file, other hosts write through until the `RELEASE` has been served.

**Test.** `test_a_write_is_durable_although_another_writer_has_closed_a_copy_of_its_descriptor` in `testing/regressions/test_side_effects_of_stalls.py`.
