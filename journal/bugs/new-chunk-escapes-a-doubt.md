# A chunk that meta is creating escapes a doubt

**Status:** fixed. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** Meta was creating empty chunks for shared writers, who then left. A chain was rolled back before meta had bound them.
The file then named a chunk that its chain had lost, and was not in doubt.

**Found by.** A simulation of clients and meta. It has not been seen on a lab.

**Cause.** `review_chunks_of` in `meta/src/volume/doubts.rs` allows for unpublished chunks only while the file has a writer, and so closes the doubt.

**Fix.** A job that is running or about to start keeps the doubt open, as a writer does.

**Cost.** None.

**Test.** `a_chunk_that_is_being_created_for_writers_who_have_left_is_in_doubt` in `crates/meta/src/volume/tests/doubts.rs`.
