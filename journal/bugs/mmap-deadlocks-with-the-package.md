# `mmap` on a mount deadlocks with the same process's Python client

**Status:** partly fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** A process stored to a mapped file, read it with the package, stored again, and mapped it a second time. `mmap` took 10 s, the package's session expired, and its unsynced writes to another file failed with `EIO`. In a loop, 3 of 16 jobs hung for good, as did other hosts' reads of the file.

**Found by.** An independent reading of the code against the promises, and then a test on a lab.

**Cause.** `mmap` or `munmap` waits for a write-back while it holds the process's `mmap_lock`. The write-back waits for the package's read lease. To give that up, the package started a thread, which needs the lock.

**Fix.** Each of the package's clients keeps two threads for recalls (`Client::keep_threads_for_recalls`), so it need start none.

**Cost.** Two more idle threads for each client.

**Still open.** The deadlock can still happen if both threads are busy with other recalls, or if the allocator needs more address space at that moment.
The mount cannot answer the write-back sooner, because other hosts must see the stores once `munmap` has returned. Only a lease that another process holds, as the read proxy's is, is safe from this.
Keeping more threads would only raise the number of stuck recalls that it takes, and any allocation on a recall's path can need `mmap_lock`.

**Test.** `test_mmap_does_not_wait_for_its_own_process_beside_other_recalls` is expected to fail. It keeps both threads waiting for another volume's meta server, and uses up the C library's spare stacks. With one such recall, it passes.
The fix has `test_a_call_that_writes_stores_back_does_not_wait_for_its_own_process` in `testing/regressions/test_package_beside_mappings.py`.
