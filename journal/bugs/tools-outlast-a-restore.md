# `rm` and `shutil.move` that waited through a restore destroyed the only whole checkpoint

**Status:** partly fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** A backup fell inside a save. The job finished it, meta's store was lost, and the job's next command waited. After the restore, `rm` and `rmtree` removed the previous checkpoint, and `shutil.move` copied the short file over it.

**Found by.** An outside test of the operator's tools.

**Cause.** [A rename or a removal that has waited](waiting-rename-is-replayed-on-a-restored-tree.md) fails. But these programs call `stat` or `open` first, so that call does the waiting, and the removal begins after the restore.
And when `shutil.move` did get that `EIO`, it copied.

**Fix.** A thread whose call has waited through a restore is *outdated* for as long as it lives (`client/src/names/outdated.rs`). It cannot remove, rename, link, shorten or punch anything from before the restore, and after a refused rename it creates nothing.
Inode numbers show their era, so this needs no record. The thread can still read, append, and publish new files, even over old ones. Failing every waiting call would have ended every job that only reads.
An outside test found three faults in our first version. A truncation that did the waiting itself went through. So did `rmtree`, if it waited in the kernel to list a directory in which another program was creating a file. And a refused `unlink` counted as a refused rename, so its thread could save nothing.
A second outside test found that an `open` with `O_CREAT` and `O_TRUNC` emptied a restored file if it waited in the kernel behind another program's create. The kernel checks the directory before it takes its lock and again after, and the second check hid when the call had begun.
Two checks in a row do not prove a wait: a shell's `cd` and its next command give the same. So the thread is marked only if a request on that directory did wait through the restore, from about the first check until the last ten seconds (`note_if_outdated_behind_lock` in `mount/src/adapter/outdated.rs`).
The marks are in the mount's recovery table, so they outlast a crash and a remount. In the package, calls on open files mark their thread too, and their `truncate` is refused.

**Cost.** Such a job gets `EIO` when it next rotates its checkpoints or saves over one in place, even if the restore lost nothing of its own. It works again once it is restarted. Each request of a mount reads the clock twice more.

**Left.** A job that makes no call during the restore, or whose removal comes from another thread or process than the one that waited, still removes its old checkpoint.
By reading, so does a thread that waited only in the package's read proxy, which does not report a restore. And a creating `open` that waits behind another is not marked if its last name is a symbolic link.
For the first two cases, no fix tells the job from the operator: its `rm` is the same new call as the one with which the guide has damaged files deleted. Refusing all removals until `restore finish` would stop every job that saves, and only put the loss off.
Until `restore finish` the removed file's chunks stay, so the restore can be repeated.

**Test.** `test_a_thread_whose_stat_waited_through_a_restore_destroys_nothing_older`, `test_the_call_that_waits_through_a_restore_destroys_nothing_and_bars_no_new_save`, `test_a_creating_open_that_waits_behind_another_empties_no_restored_file`, `test_a_thread_stays_outdated_when_its_serving_process_is_replaced` and `test_a_thread_that_waited_in_a_call_on_an_open_file_of_the_package_removes_nothing` in `testing/regressions/test_outdated_programs.py`. For what remains, `test_a_job_that_made_no_call_during_a_restore_keeps_its_last_checkpoint` is expected to fail.
