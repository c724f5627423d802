# A server that returned after a restore changed restored files with an unfinished write

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** All servers went down while a job was overwriting files, and meta's store was lost. Two returned, and the volume was restored, with no file listed. When the third returned, the files and a new snapshot got writes that had never been acknowledged, and a host that had read them kept the old bytes.

**Found by.** An outside test of the recovery commands.

**Cause.** A late replica's staged writes are copied to the others unless the chain has been written since it resumed. Meta's fence against the dead writer is normally that write, but a restore drops the write epochs and wrote to no chain.

**Fix.** Before its survey, the restore writes one fence to each chain that takes writes (`shut_out_late_copies` in `meta/src/restore/survey.rs`). [A chain with one copy, and an ordered merge, are left](merge-after-a-restore-changes-restored-files.md).

**Cost.** One small write to each chain. If a drive returns after a restore with acknowledged writes that the others had lost, they no longer come back by themselves: the chain has diverged, and waits for `catena lost-writes`.

**Test.** `test_an_unfinished_write_on_a_server_that_returns_after_a_restore_takes_no_effect` in `testing/regressions/test_restores_on_older_copies.py`.
