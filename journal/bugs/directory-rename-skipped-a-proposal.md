# A directory's rename published an empty shard whose host had died in its `close`

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A host wrote a new file of under 4 MiB, and died in `close` before the chunk had landed. Another host renamed the directory with no error, and the shard had 0 bytes.

**Found by.** An outside test of the core.

**Cause.** That `close` sends a proposal, after which the writer counts as having no unsynced writes. The rename synced only the files of writers that have some, so nothing decided the proposal until the first read.

**Fix.** A directory's rename also syncs every file below it that has a proposal.

**Cost.** While any file of the volume is being closed in that way, a directory's rename walks its tree, as it does beside any other writer.

**Test.** `a_directorys_rename_decides_the_proposals_below_it`.
