# A core file was empty if another signal was pending

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** A job on the mount died of SIGABRT while SIGTERM or SIGCHLD was pending. Its parent was told "core dumped", and the file had no bytes. `timeout -s ABRT` did that in 7 runs of 12.

**Found by.** An outside test that used the mount as a training job does.

**Cause.** The mount refuses a killed writer's request, which the kernel may have cut short. It took a thread that had acted on a fatal signal for killed, and the thread that writes a core file has done so too.

**Fix.** A thread with `PF_DUMPCORE` counts as killed only if SIGKILL is pending.

**Test.** `test_a_core_file_is_whole_although_another_signal_is_pending`.
