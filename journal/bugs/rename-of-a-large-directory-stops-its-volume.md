# Renaming a directory of millions of files could stop its volume

**Status:** fixed. **Kind:** hang. **Area:** hangs and stalls.

**How it showed.** By reading. A directory with five to ten million files below it is renamed, while some host has unsynced writes elsewhere in the volume.

**Found by.** A review of the design.

**Cause.** The rename walked the whole tree in one step, under the volume's lock. After 4 s the leader is deposed, and the client repeats the call at its successor.

**Fix.** The rename reads 100,000 entries at each tick, and other calls run in between (`meta/src/volume/searches.rs`). Whatever gets a name below the directory meanwhile is shown to the search, so a file that moves to a part that has been read is still found.
While the volume has chunks that are lost or in doubt, a second search checks each file in the same steps. It ends at the first damage, and begins again at each new loss.
An index of each file's parents would avoid the walk, but would add about a seventh to meta's memory.

**Cost.** Such a rename takes at least 0.25 s for each million entries. It can fail for a file that was moved out of the directory during the call.

**Test.** `a_large_directory_is_renamed_in_steps_and_a_loss_at_its_end_is_found`, `a_large_directory_is_checked_for_lost_chunks_in_steps` and `a_search_finds_a_file_that_is_moved_to_where_it_has_been` in `crates/meta/src/volume/tests/syncs.rs`.
