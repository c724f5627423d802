# A chunk that meta was copying escaped a rollback's doubt

**Status:** fixed. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** Meta had copied a snapshot's last chunk to another chain, so that a log could grow. That chain was rolled back before meta had bound the copy. The copy was not in doubt afterwards. No release had this bug.

**Found by.** The simulator of the client and meta.

**Cause.** Meta closes a doubt that concerns no file. It allowed for a writer's unpublished chunks, but not for its own.

**Fix.** A running copy keeps the doubt open too.

**Test.** `a_copy_whose_chain_is_rolled_back_before_it_is_bound_is_in_doubt` in `crates/meta/src/volume/tests/frozen_chunks.rs`.
