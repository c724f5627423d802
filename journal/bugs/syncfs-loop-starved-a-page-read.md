# A loop of `syncfs` calls kept a page read from ending

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** Three hosts wrote, truncated and sent one file. Their mount points were covered, and each called `syncfs` without pause.
Calls on that file stalled on every host for 4 to 10 s, or until the loops ended. With 50 ms between the syncs, nothing stalled.

**Found by.** An independent attempt to break the mount's rules, before they were released.

**Cause.** `syncfs` dropped the pages of each file that was open for writing, and a drop makes the page reads in progress start again.
A read that asks the kernel for its size through a [private mount](../one-kind-of-mount.md) takes longer than the gap between two syncs.
A truncate waited for that read's page, and the other hosts waited for the truncate.

**Fix.** `syncfs` skips the drop if no read has given pages since the last one, because nothing can have been stored. So it makes a read start again only after another has finished.
It could not wait for the read instead, as a recall does, because the private mount waits for the `syncfs`.

**Test.** `test_a_page_read_ends_although_a_covered_mount_is_synced_without_pause` in `testing/regressions/test_own_mount.py`, and
`a_sync_of_all_files_drops_pages_only_once_a_read_has_given_some` in `crates/catena/tests/files/syncs.rs`.
