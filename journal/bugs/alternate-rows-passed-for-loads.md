# A rank that filled alternate rows of an array passed for a reader

**Status:** partly fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** Ranks filled `array[rank::world]` through mappings, in rows of 16 KiB. The last rank's host died before any write-back. The rename failed once, so `shutil.move` copied the file, with zeros in half of its rows. A snapshot listed nothing.

**Found by.** An outside test of mappings under faults.

**Cause.** The kernel tells a mount of no store, so [a host guesses](dead-reader-of-a-writable-mapping-counts-as-a-loss.md) whether it only loads. It looked for a page read whose whole second half was zeros. A read is up to 128 KiB, and one byte of another rank's hid every blank row in it.

**Fix.** In a file that has changed within the hour, any page of zeros counts. If the file has gaps, as an array that was made by `truncate` does, so do any aligned 64 bytes, and so any blank row of 128 bytes. Older files keep the old test.
The first version did not ask for gaps. An outside test of it showed that a dead reader of a new, padded shard then failed its appender's `close`, and kept it out of a snapshot's restore.

**Cost.** A host that maps such a file for writing in the hour after it was made, only to read it, counts as storing. If it dies, a rename of the file is refused until `sync FILE`.

**What is left.** A first change to bytes that were not zeros, or to narrower rows, still fails only one call if its host dies before any write-back. `shutil.move` then copies the file without it. Taking every writable mapping for one that stores was tried, and made finished data sets unreadable.

**No rule can be right for both a reader and a writer.** On a lab, two hosts each opened a file of four pages with `O_RDWR`, and mapped it for writing. One loaded from every page, and the other stored to every page. Both were killed 3 s later.
`strace` recorded what each serving process read from `/dev/fuse`, once for files of zeros and once for files of other bytes:

| Request | The host that loaded | The host that stored |
|---|---|---|
| `GETATTR`, `LOOKUP`, `GETATTR` | The root, the name, the file | The same |
| `OPEN` | Flags `0x8002` | The same |
| `READ` | Offset 0, 16,384 bytes, flags `0x8002` | The same |
| Any later request | None | None |

Both files kept their old bytes. The first had lost nothing, and the second had lost four stores. The source of Linux 6.12.124 shows why:

- `do_read_fault` and `do_shared_fault` both get their page from `__do_fault` (`mm/memory.c:5395` and `5459`), and `fuse_read_args_fill` sends only the handle, the range and the file's flags (`fs/fuse/file.c:652`).
- A page's first store calls `fuse_page_mkwrite` (`fs/fuse/file.c:2591`), which sends nothing and cannot fail. Its `file_update_time` returns at once, since FUSE sets `S_NOCMTIME` (`fs/fuse/inode.c:499`).
- `fuse_file_vm_ops` has no hook for `mprotect` (`fs/fuse/file.c:2607`). So a look at the caller's mappings proves nothing either: a read-only mapping of such a descriptor can become writable with no request.

A mount that polled for modified pages would only shorten the time in which a store is unknown, since the host can die between a store and the next poll. The same holds after each write-back, for the stores that follow it.
So whatever Catena does after such a death, it does for both hosts. An error is needless for the first, and silence hides the loss of the second. Either bug could be fixed alone, but only by making [the other](reader-of-zeros-counts-as-storing.md) worse.
A program avoids both if it opens what it only reads with `O_RDONLY`, and publishes a file only after each writer's `msync` has returned.

**Test.** `test_a_move_does_not_publish_a_file_without_a_dead_hosts_first_change_in_place` in `testing/regressions/test_unsaved_stores.py`. For the fix, the `rows` file in `test_a_dead_hosts_loads_fail_one_call_and_its_stores_every_call`.
`test_the_kernel_stores_to_a_loaded_page_without_asking_the_mount` in `testing/regressions/test_kernel_limits.py` pins the kernel's part.
