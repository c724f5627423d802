# Overwrites of a shared file changed neither `mtime` nor `ctime`

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** While two hosts used a file, 200 overwrites in 21 s changed neither time on any host, so `rsync` and `make` took the file for unchanged.

**Found by.** An independent review of the clients.

**Cause.** A writer told meta of its overwrites only when it synced, closed the file or paused for a second.

**Fix.** Each overwrite tells meta before it returns, as a write that extends the file already did. Reporting the present time while a file has shared writers would be cheaper, but would show changes that nobody made.

**Cost.** An overwrite of a shared file also waits for one commit at meta, and so for a meta failover.

**Test.** `test_an_overwrite_of_a_shared_file_changes_its_times` in `testing/regressions/test_write_guarantees.py`.
