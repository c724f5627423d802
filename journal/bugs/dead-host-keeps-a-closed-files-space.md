# A dead host keeps the space of a file that it had closed

**Status:** open. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** A host wrote, closed and renamed a file, and died. Another host deleted it at once. 60 s later the empty volume still gave `EDQUOT`.
By the code that lasts an hour.

**Found by.** Tests of the metadata service, on a lab.

**Cause.** The dead host's idle holds count as open files (`meta/src/volume/garbage.rs`).

**Fix.** None has been built. Tell meta which holds are idle, or let a host's next mount end its predecessor's.

**Test.** `test_the_space_of_a_deleted_file_comes_back_although_its_writer_has_died` in `testing/regressions/test_room.py` is expected to fail.
