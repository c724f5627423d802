# `sendfile` and `splice` give zeros past the end of a file

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Another host had shortened an open file. `sendfile` from beyond its new end returned zeros in place of nothing.
While another host kept extending and shortening the file, it did so within a few rounds.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The kernel learns that its remembered size is too large from a short answer to a page read. `fuse_read_update_size` takes the size only
`if (attr_ver >= fi->attr_version && size < inode->i_size && ...)`, and keeps the page's zeros in any case. Each drop of pages or attributes raises that version.
So does the short answer to read-ahead that lies further on, which lowers the size only to its own start.

**Fix.** While the remembered size may be too large, the mount fails a short read that has been overtaken, and the first read of any page past the end.
The kernel repeats read-ahead by itself, with the new version. If that read is overtaken too, `sendfile` gives `EINTR`.

[Two causes that needed no second caller](sendfile-gave-zeros-with-no-second-caller.md) are fixed too.

**What remains.** An overtaken read of the last page alone, if its caller is hidden or is not in `sendfile`, `splice` or `copy_file_range`. It may be a page fault, which
would give `SIGBUS` for valid bytes, so it is answered. Nor does the mount notice when one of this host's writes to another page overtakes the read.
The zeros last until the next `stat` or `open`. No message lets the mount lower the remembered size.

**Test.** `test_sendfile_gives_nothing_past_the_end_of_a_file_that_another_host_has_shortened`
in `testing/regressions/test_stale_kernel_state.py`. `test_sendfile_gives_nothing_past_the_end_although_a_write_overtakes_its_read` there is expected to fail.
