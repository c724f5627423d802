# One lost write to an index served old data, or aborted the server

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** In a power cut one drive lost one page of its last checkpoint. It rejoined and served old data, and one more
write spread that to the other two drives. With other pages lost, the server panicked at every start.

**Found by.** An independent review of the drives and chains.

**Cause.** A sector's checksum covers its place but not its age, and the B-tree often writes a page where an earlier version of it
was. The tree's own checksums, which each parent holds for its children, were never verified.

**Fix.** Opening a drive first verifies every page of the tree against its parent. From then on the drive remembers the checksum
of each page that it writes, and compares it at every read. A mismatch is damage, so the drive is refilled from the other
replicas. A sector with more than one wrong bit stops the check short. Such a drive opens only if it has been open since the machine started, as it may
hold the last copy of something.

**Cost.** Opening takes 1.2 to 1.9 s for each million whole chunks, in six runs of `Index::verify` on an index of 1,087 MiB, on a
busy virtual machine. A full drive of ten million chunks therefore needs about 13 s, and not 1 s. After a reboot, one such sector
in a page of the index that is in use keeps the drive from opening; before, it served until it needed that page. The checksums
take up to a thousandth of the index's size in memory.

**Test.** `any_one_lost_page_of_a_checkpoint_is_harmless_or_damage`,
`any_one_flushed_page_lost_under_a_mixed_workload_gives_the_right_data_or_damage` and
`a_lost_page_of_the_index_that_shows_while_the_drive_is_open_is_harmless_or_damage` in `crates/chunks/src/tests/lost_writes.rs`.
