# A snapshot's barrier let readers starve a write

**Status:** fixed. **Kind:** hang or crash. **Area:** metadata and backups.

**How it showed.** Snapshots of a directory were taken every second, and a program that read one of its files was killed and restarted every 3 s.
One write to that file waited for 42 to 58 s, and once for over 115 s. Without snapshots it waited for 10 s. The previous release did the same.

**Found by.** An outside tester of the promises.

**Cause.** A call that waits for a recall blocks its file, so that later calls queue behind it. Meta unblocks the file before each further attempt, and the
call blocks it again. A barrier stopped the call before it got that far, and admitted the reader behind it. That reader died with its new lease, and
the write waited for another session to expire. Appends and truncates lost their place in the same way.

**Fix.** A call that had blocked a file keeps it blocked while the file is behind a barrier. A truncate waits for the barrier among its file's calls.
The longest write in the case above takes 10.4 s.

**Cost.** A reader that is queued behind such a call also waits for the barrier, which lasts for at most 30 s.

**Test.** `a_barrier_lets_no_reader_overtake_a_change_that_has_recalled_the_files_leases` in `crates/meta/src/volume/tests/snapshots/mod.rs`.
