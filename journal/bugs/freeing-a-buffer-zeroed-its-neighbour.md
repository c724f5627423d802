# With pages of 64 KiB, freeing a buffer zeroed the next one

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** Under a tracer that applied such a kernel's rules to `madvise`, 9 of 360 cached files were read with 60 KiB of zeros. One of 1,000 synced
files was stored with those zeros, and `catena fsck --data` found no damage.

**Found by.** A review of the code's assumptions about real hosts.

**Cause.** The mount packed its buffers end to end in units of 4 KiB, and freed each with `MADV_REMOVE`. Linux rounds the length up to a page, so the call
also zeroed the start of the next buffer. That buffer's checksum had been verified already, or was yet to be made.

**Fix.** A buffer of a page or more has whole pages to itself, and a shared page is freed with its last buffer. `PageSize::discard` refuses any other range.
The storage server's cache, which never reused an abandoned slot of 32 KiB on such a kernel, now frees the page once both of its slots are free.

**Test.** `freeing_buffers_frees_their_pages_and_leaves_their_neighbours_alone` in `crates/mount/src/fuse/reply_memory.rs`, and the tests in
`crates/chunks/src/cache/memory.rs`. They use pages of 64 KiB on any machine.
