# A dead host keeps the space of a file that it had closed

**Status:** fixed. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** A host wrote, closed and renamed a file, and died. Another host deleted it at once. 60 s later the empty volume still gave `EDQUOT`.
By the code that lasts an hour.

**Found by.** Tests of the metadata service, on a lab.

**Cause.** The dead host's idle holds count as open files. Meta gave up such a hold for a call that lacked room, but only if the file was deleted after the host's session had expired.

**Fix.** When a session expires, the deletions that it has not acknowledged are treated in the same way (`keep_unheard_orphans` in `meta/src/volume/garbage.rs`). A file that the host kept after hearing of its deletion is open, and stays.

**Cost.** If the host was only cut off, and had such a file open, [it loses the file](open-file-is-deleted-under-a-silent-host.md) once another call needs the room. Meta cannot tell the two cases apart, because `open` and `close` often send it nothing.

**Test.** `test_the_space_of_a_deleted_file_comes_back_although_its_writer_has_died` in `testing/regressions/test_room.py`.
