# A read or a failed append made a merge keep old bytes

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** After a power cut and `catena trust`, a host read a file whose writer had died. The drive with the file's last synced write returned, and `catena lost-writes --merge` replaced that copy with the old bytes. The status was healthy.
After `catena accept`, a read, a failed append, or a write to another chunk cost the last chunk its lost writes in the same way.

**Found by.** An outside test of the recovery commands, on a lab.

**Cause.** A merge keeps each chunk's newest version. Meta's repair sent a trim to the file's last chunk even if there was nothing to cut, which gave the old bytes the newest version.
If the chunk was frozen, the repair replaced it with a copy, or with a chunk that did not exist, so the file no longer named what the drive brought back.

**Fix.** The repair first reads the chunk's length and version (`meta/src/worker.rs`). It leaves a chunk alone that is absent, or short in a dense file, and sends no needless trim.
On a chain that has been rolled back or vouched for, it asks the manager whether a drive that is away may have a newer copy. If so, the trim or the copy waits until a program grows the file, which is a write to that chunk.
The file keeps its dirty tail meanwhile, and an owner asks for the trim with `Operation::TrimTail`. Below format level 8 any write lease counts as growth, since a host of 0.4.0 cannot ask.

**Cost.** Each trim or copy takes one more round trip, and a needless trim saves a write. While such a drive is away, each write lease on a file with a deferred trim fences the file's chains, and its writers take turns as owners until one grows it.
A file whose last chunk lacks bytes cannot grow until it is truncated to its intact part.

**Two slips in the first fix,** both found by reading it. It skipped a sparse file's trim, which alone records a cut for a restore (`test_a_restore_serves_no_later_append_inside_a_sparse_files_zeros`).
And a write took a second dirty tail for damage, although a truncate or a snapshot can leave one. No test forces that order.

**Test.** `test_a_read_after_a_power_cut_does_not_make_the_merge_keep_old_bytes` and `test_accepted_files_get_their_bytes_back_unless_their_last_chunks_are_written` in `testing/regressions/test_deferred_trims.py`.
