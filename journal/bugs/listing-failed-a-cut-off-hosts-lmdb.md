# Another host's `ls -l` made a cut-off host's LMDB readers fail

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A host with a read-only LMDB reader was cut off for over 10 s, while another host listed the directory. Afterwards the reader died of `SIGBUS`, and until then `mdb_env_open` gave `EIO`.

**Found by.** A test of [the fix for lost stores](published-stores-vanish.md).

**Cause.** Even a reader stores to LMDB's lock file. A `stat` took that file from its silent owner, whose stores were then lost.

**Fix.** A `stat` leaves shared memory with its silent owner, unless that owner has unsynced writes. Stores change no size. If another host reads or locks the file, the stores are lost and the errors remain, as they must.

**Cost.** That `stat` shows the modification time from before the stores. The fix needs format level 6.

**Test.** `test_readers_go_on_after_a_partition_in_which_another_host_has_only_listed_the_files` in `testing/regressions/test_lmdb.py`.
