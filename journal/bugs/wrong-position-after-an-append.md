# The file position after an append is wrong

**Status:** kernel limit. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** After another host had appended, the position after an `O_APPEND` write pointed into that host's record. The bytes were in the
right place.

**Found by.** The outside check of the promises; the previous release's documents already admitted it.

**Cause.** The kernel adds the count to the remembered size. FUSE's reply to a write has no field for the offset.

**Fix.** A host that has the file open for reading too [follows its size](../followed-sizes.md), so the position is right unless appends overlap. No fix is possible without a change to the kernel, for appends that race. `fuse_direct_write_iter` in `fs/fuse/file.c` runs `res = generic_write_checks(iocb, from);`,
which takes the position from the remembered size, and then `fuse_direct_io(&io, from, &iocb->ki_pos, FUSE_DIO_WRITE)`. No request comes between the two. For each reply
that function does `pos += nres;`, and it ends with `if (res > 0) *ppos = pos;`. So the reply can only add its count.

- A larger count is rejected with `EIO`.
- The write cannot be restarted at the true size: `fuse_dev_do_write` rejects the error numbers that restart a system call (`if (oh.error <= -512 || oh.error > 0)`), and `EINTR` would fail the
  ordinary appends to every shared log.
- The position cannot be corrected when it is asked for: `fuse_file_llseek` answers `SEEK_CUR` with `generic_file_llseek(file, offset, whence)`, and no request.
- Raising the remembered size at each of the other hosts' appends still misses an append that overtakes this one. If every appender followed, each append would wait for all of them,
  and two hosts that are followed by one make 25 times fewer appends.

**Under an exclusive `flock` or `fcntl` lock the position is right.** The mount gives the kernel the true size before it grants the lock. Before that, `tell()` was wrong for 199 records of 200.
Without a lock, put an identifier in each record. In Linux 7.3.11 the limit is at `fs/fuse/file.c:1825` and `1764`.

**Test.** `test_the_position_after_an_append_is_right_under_a_lock` in `testing/regressions/test_remembered_size.py`. The test after it pins the limit.
