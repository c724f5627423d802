# A reader of truncated files could fail a snapshot, and hold up its tree's writers for 30 s

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** In tests of meta, a snapshot timed out in two ways. A guest answered each recall on 20 truncated files, and took the lease again at once with a `stat`.
And a reader of 2,000 such files took four seconds to answer each recall.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A truncated file must be repaired before a snapshot, at a moment when nobody reads it. The barrier withheld the leases that readers asked for, but not those that come unasked with a file's attributes.
Also, since repairs run [256 at a time](snapshot-of-truncated-files-stalls-the-volume.md), each group's recalls waited for the group before.

**Fix.** The barrier withholds both kinds of lease, and recalls the readers of all these files at once.

**Cost.** The readers of a truncated file wait from the start of the snapshot until that file's repair.

**Test.** `a_guest_cannot_fail_a_snapshot_by_caching_its_truncated_files_anew` and the test after it in `crates/meta/src/volume/tests/access.rs`.
