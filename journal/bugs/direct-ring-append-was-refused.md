# A direct append through io_uring was refused if its process also used `io_submit`

**Status:** fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** A process that had called `io_setup` appended through io_uring, with `O_DIRECT`, after another host had changed the size. The write gave `EINTR` once. No release had this bug.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Such a write is sent by the thread that submits it, and not by a worker. The mount did not look in that thread's rings, because the request might instead have come from an `io_submit` that had returned,
and an old entry had once made it [append the wrong write](noappend-write-is-appended.md).

**Fix.** The kernel keeps the caller of a write that extends the file, so such a request belongs to the thread's present call. The mount now looks in the rings if the request ends past every remembered size,
or if the thread sleeps in the kernel's function for that wait (`fuse_direct_IO`).
A plain write at an old size was refused in the same way. Its entry now always counts, because it must also have the request's offset.

**Test.** `test_a_direct_append_through_a_ring_is_not_refused_because_its_process_uses_io_submit` and the test after it, in `testing/regressions/test_inspected_callers.py`.
