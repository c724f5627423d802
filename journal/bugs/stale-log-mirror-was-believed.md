# A log's mirror was believed after the previous release had used the drive

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** In two tests of one drive, which imitate a rollback to the previous release and a second upgrade. No release had this bug.

- A drive whose index was damaged reported the versions that it had had before the rollback. Its chains could then [go on without its newer writes](damaged-drive-is-outvoted.md).
- A little-used drive that the previous release had reformatted replayed writes from its former life, and then counted as damaged.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The previous release neither writes nor removes the log's mirror and the file of newest versions. The two stale files agreed with each other,
and a batch in the mirror was replayed if it had the right number and place.

**Fix.** A batch in the mirror is replayed only if it has the drive's seal. A damaged drive reports its versions only if the log itself still has the last batch that was counted.

**Test.** The two tests that name the previous release in `crates/chunks/src/tests/lost_writes.rs`.
