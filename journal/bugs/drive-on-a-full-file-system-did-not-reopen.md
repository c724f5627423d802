# A drive on a full file system did not reopen

**Status:** fixed. **Kind:** hang or crash. **Area:** drives and chains.

**How it showed.** Small files were written and deleted, and another program filled the file system. After a restart the drive failed to
open, with "No space left on device".

**Found by.** An independent review of the drives and chains.

**Cause.** Recovery rewrote all inline data, even where the space had since been given back to the file system.

**Fix.** It rewrites only what some chunk still uses at the end of the log.

**Test.** `recovery_needs_no_space_for_small_chunks_that_have_been_deleted` in `crates/chunks/src/tests/damage.rs`.
