# A threaded program's copy, punch or truncate destroyed or hid synced bytes

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** With no fault. One thread punched a hole, copied or truncated, had its answer, and then waited for a core while another thread of its process computed.
A store that a second process made meanwhile was gone after a successful `msync`. Another host's synced write turned into zeros, or lay past a false end of file.

**Found by.** Two outside tests of the mount, after reading the code behind an unsteady test.

**Cause.** After such an answer the kernel still discards pages and sets the size, on the caller's thread. The mount waits for that, and takes 20 ms of user time as proof that the thread has left the call.
It read that time from `/proc/TID/stat`, which has the sum of the whole process. The tests of starved callers computed in another process, so they missed it.

**Fix.** Every field of `stat` is read from `/proc/TID/task/TID/stat`, in one function.

**Test.** `test_a_store_after_a_punch_is_kept_although_the_punchers_sibling_has_computed`. `starved_after` now also gives every starved caller a computing sibling.
`a_threads_time_leaves_out_its_siblings` checks the reading itself.
