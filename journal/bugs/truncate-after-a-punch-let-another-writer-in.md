# A truncate just after a punch let older stores overwrite another host's write

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** One thread was storing to a mapping, while another punched out a whole chunk and then truncated the file. Another host wrote during the truncate, and synced.
In 4 of 90 tries the file then had the older store in place of that write.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A truncate under modified pages [keeps a cached lease](mapping-stays-stale-on-a-cut-off-host.md) until its own call reaches meta, so that no other host can write first.
But a commit that named emptied chunks gave that lease up, because the client's layout would have named chunks that were being deleted.

**Fix.** Such a commit keeps the lease at meta, which now unbinds the chunks in that case too. The client only discards its layout.

**Cost.** After a punch of whole chunks, another host's first write recalls one lease more.

**Test.** `a_truncate_just_after_a_punch_keeps_other_writers_out_until_the_pages_have_been_dropped` in `crates/catena/tests/files/late_changes.rs`.
