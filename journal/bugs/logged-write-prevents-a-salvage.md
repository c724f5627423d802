# One logged write to a damaged page closes the whole of a last copy

**Status:** fixed. **Kind:** hang or crash. **Area:** drives and chains.

**How it showed.** A drive's last write was to a chunk whose page of the index then got one bad sector. After a restart the drive did not open, even as a salvaged one. It was the last copy of all 32 chains, so no file could be read, and `catena trust` offered no chain. Without that write, files on other chains are readable. 0.2.0 has the bug too.

**Found by.** An independent reading of the changes since 0.2.0, and then a test on a lab.

**Cause.** `Engine::recover` in `chunks/src/engine.rs` moves the log into the index before it serves. That needs the damaged page, and fails at every attempt.

**Fix.** If that fails, the drive opens with a *frozen* index, which takes the intact chains' changes only in memory. It refuses every chunk of a damaged chain that has logged or staged changes.
The log keeps all its changes, and no space that the log may have taken is reused. So nothing is lost if the sector can be read again later.

**Cost.** Such a drive takes no data until it has been refilled. It takes fences and deletions while its log has room.

**Test.** `test_a_last_copy_serves_other_chains_although_its_log_changes_a_damaged_page` in `testing/regressions/test_last_copies.py`.
