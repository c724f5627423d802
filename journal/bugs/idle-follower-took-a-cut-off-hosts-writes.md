# A host that only had a file open cost a cut-off writer its unsynced writes

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** One host had a file open, and made no call on it. Another had unsynced writes to it, and was cut off for 16 s. Meanwhile the first host's mount was upgraded, or crashed, or returned from the same partition.
The writes were lost, and the writer got `EIO`, although no program had used the file. This came with [following a file's size](../followed-sizes.md), and was never released.

**Found by.** An outside tester of the core.

**Cause.** A mount that begins to follow again fetches the exact size. Meta gives that only after it has taken an expired writer's lease.

**Fix.** The mount asks in a way that fails while a writer's session has expired. It then uses the published size, and asks again each second, so it catches up once the writer has returned or lost the file.

The tester saw `access` and `chmod` take the lease too, as in the previous release. That stays: they are a program's use of the file, and the mount cannot tell the kernel's request for them from that for a `stat`.

**Cost.** A request and an error are new in protocol 8. For each such file, the mount makes up to two more calls a second while the writer is silent.
Using the published size [caused another bug](returning-follower-misses-a-silent-writers-growth.md).

**Test.** `test_a_host_that_only_has_a_file_open_leaves_a_cut_off_writer_its_writes` in `testing/regressions/test_write_guarantees.py`.
