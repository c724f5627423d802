# Truncates of a file that other hosts mapped stalled all its calls for five seconds

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** First in `catena-test upgrade`, 30 s after its last step. It needed no fault. One host truncated a file again and again, another wrote it, and three
called `stat` and loaded from mappings. Every call on that file then stalled for 5 s, about ten times a minute. Other files went on.

**Cause.** A `stat` that finds a mapped file shorter [holds up recalls until the kernel has zeroed a page](kernel-zeroed-another-hosts-later-write.md), for at most 5 s. The kernel first waits for a read of that page.
The stacks of seven stalls showed two ways in which that read waited for the recall:

- It was queued behind a write of the same host, which waited at meta behind the call that had caused the recall. A truncate or a punch excludes writes by the kernel's inode lock, but a `stat` takes no lock.
- It waited for a second `stat` to get a lease, though the first had got one. The second waited for the recall to be answered.

Mending only the second had left the stalls as they were.

**Fix.** Such a `stat` now takes turns with the host's own writes, punches and changes of attributes (`crates/mount/src/kernel/turns.rs`). A page read goes on as soon as there is a lease for it.

**Cost.** That `stat` waits for the host's changes to the file that are in progress, and later changes wait for it, each for up to 5 s. Other calls to `stat` do not wait.

**Test.** `test_truncates_of_a_file_that_other_hosts_map_stall_no_call` in `testing/regressions/test_mapped_stores.py`.
