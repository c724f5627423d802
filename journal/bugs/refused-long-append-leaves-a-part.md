# A hidden caller's long asynchronous append gives `EINTR` and leaves a part behind

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A hidden caller appended 17 MiB with `io_submit` and `RWF_APPEND`, just after another host had written the file. The call gave `EINTR`, which says that nothing has changed.
But the file had gained the first 16 MiB, or 16 MiB of zeros and the last part. No earlier bytes were changed. The previous release passed the test in one run.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The kernel sends the call's parts at once, and the mount [checks each alone](../ambiguous-writes.md) against the size that the file had when the call began. If the remembered size is current, the part that
is served first passes. It changes the size, so the other part is refused. Since descriptors with `O_RDWR` [follow the size](../followed-sizes.md), this no longer needs a `stat` first.

**Fix.** A request that may be a later part [waits for the part before it](long-append-was-stored-out-of-order.md), whether or not its caller is hidden. If that part was refused, so is this one.
If it was stored, this one goes after it, and the host [keeps the file](long-calls-are-split.md) meanwhile. If another host has written in between all the same, the call gives `EIO`, and the earlier parts stay.
A short count is not possible: the kernel turns that of an asynchronous write into `EIO` too (`fuse_get_res_by_io`).

The kernel sends a part only when it has that part's pages, so a part can be *late*: the one before it has been answered already. Nothing in the request tells it from a new call, and `EIO` for both would fail ordinary writes of 16 MiB.
But the kernel raises its remembered size only when the call ends. So before the mount refuses a write that begins where the last one ended, it reads that size with `statx`. If the size is lower, the write is a part, and gives `EIO`.
The mount also looks before another host's write makes it raise the size. [A late part of a refused call](late-part-of-a-refused-append-was-stored.md) is refused too.

The wait needs to know what the mount's other threads are receiving. That check had taken them all for idle if `/proc` belonged to an outer PID namespace, which also let such a mount [keep a closed lock](busy-host-kept-a-closed-lock.md).

**Cost.** A hidden caller's plain asynchronous write of over 16 MiB at the end of a file is treated the same way. So it can keep other hosts waiting for up to 5 s, and give `EIO` where it gave `EINTR`.

**Still open.** A late part still gives `EINTR`, and the earlier parts stay, if another host has written in between and the remembered size shows nothing. That is so if a `stat` or a lookup on this host has raised it,
or if this host follows the file and the other write came before the earlier part's answer. It is also so if the mount lacks root, or its process was replaced in between.
And a late part of a refused call is stored if the file ends at its offset, and it has the same bytes as an earlier part. Keep such appends to 16 MiB.

**Test.** In `testing/regressions/test_inspected_callers.py`: `test_a_hidden_callers_long_asynchronous_append_is_stored_whole_or_not_at_all`,
`test_a_hidden_callers_repeated_long_append_is_stored_whole_after_the_file_has_shrunk`,
`test_a_hidden_callers_long_asynchronous_append_stays_whole_while_another_host_waits_to_append` and `test_a_hidden_append_that_another_host_cuts_short_does_not_give_eintr`.
The last one's case with a `stat` is expected to fail. `test_a_hidden_write_that_follows_a_full_request_can_be_repeated` checks the other side.
So do the two tests of long appends in `crates/catena/tests/mount/hidden_callers.rs`, with `O_WRONLY` and with `O_RDWR`.
