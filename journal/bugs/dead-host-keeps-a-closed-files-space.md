# A dead host keeps the space of a file that it had closed

**Status:** partly fixed. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** A host wrote, closed and renamed a file, and died. Another host deleted it at once. 60 s later the empty volume still gave `EDQUOT`.
By the code that lasts an hour.

**Found by.** Tests of the metadata service, on a lab.

**Cause.** The dead host's idle holds count as open files. Meta gave up such a hold for a call that lacked room, but only if the file was deleted after the host's session had expired.

**Fix.** When a session expires, the deletions that it has not acknowledged are freed for such a call too (`keep_unheard_orphans` in `meta/src/volume/garbage.rs`). A file that the host kept after hearing of its deletion is open, and stays.
A first version also freed them whenever they took more than the cluster had free. A cut-off host then lost a large open file whose room nobody needed.

**Cost.** If the host was only cut off, and had such a file open, [it loses the file](open-file-is-deleted-under-a-silent-host.md) once a call on that volume needs the room. Meta cannot tell the two cases apart, because `open` and `close` often send it nothing.

**Still open.** Such a file keeps its space for an hour if only another volume lacks room, or if meta fails over first.

**Test.** None for what is left. `test_the_space_of_a_deleted_file_comes_back_although_its_writer_has_died` and `test_a_cut_off_hosts_large_open_file_outlasts_its_name_while_no_call_lacks_room` in `testing/regressions/test_room.py`.
