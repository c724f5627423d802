# A host whose stores were refused could not read the file after another host has saved it anew

**Status:** fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** A job's stores to a mapping met the quota. The job ran again on another host, and synced the file. The first host still gave `EIO` for every read, until `sync FILE` was run there.

**Found by.** A test of [the fix that made such a file unreadable](refused-stores-read-as-zeros.md).

**Cause.** `check_readable` went by the host's own record of the refusal, which only a sync or a truncate on that host cleared.

**Fix.** Once meta knows of the refusal, the host asks it, and ends its own record if the file is readable again. Its next sync still reports that it had dropped stores.

**An attempt that failed.** The check went by meta's answer alone, once meta had been told of the loss. The read then gave no answer in 30 s, which is worse than the error, so the change was taken back. The record had stayed, so the read's loop checked again for ever.

**Test.** `test_a_host_whose_stores_were_refused_reads_another_hosts_new_save` in `testing/regressions/test_short_saves.py`.
