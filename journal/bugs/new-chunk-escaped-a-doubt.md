# A chunk that meta was creating escaped a rollback's doubt

**Status:** fixed. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** Meta was creating empty chunks for shared writers, who then left. A chain was rolled back before meta had bound them. The file then named a chunk that its chain had lost, and was not in doubt.

**Found by.** The simulator of files.

**Cause.** As for [a copy](copy-in-flight-escaped-a-doubt.md): meta allowed for unpublished chunks only while the file had a writer, and so closed the doubt.

**Fix.** Any job in an open write epoch keeps the doubt open.

**Test.** `a_chunk_that_is_created_for_writers_who_have_left_stays_in_doubt` in `crates/meta/src/volume/tests/writing.rs`.
