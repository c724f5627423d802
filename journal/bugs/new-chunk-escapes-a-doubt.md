# A chunk that meta is creating escapes a doubt

**Status:** open. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** Meta was creating empty chunks for shared writers, who then left. A chain was rolled back before meta had bound them.
The file then named a chunk that its chain had lost, and was not in doubt.

**Found by.** A simulation of clients and meta. It has not been seen on a lab.

**Cause.** `review_chunks_of` in `meta/src/volume/doubts.rs` allows for unpublished chunks only while the file has a writer, and so closes the doubt.

**Fix.** None has been built. Let any job in an open write epoch keep the doubt open.

**Test.** None yet, because a lab cannot roll a chain back between a job's write and its binding.
