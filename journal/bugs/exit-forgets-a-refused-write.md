# Python: a job's end forgets that its last write was refused

**Status:** fixed. **Kind:** lost data. **Area:** the Python package.

**How it showed.** At a quota, a job's last write through the package was refused, and the job ended without closing the file. The rename that followed succeeded, and replaced a good checkpoint with the short one.
With `bz2.open(fs.open(draft, "wb"), "wb")` left to the exit, the job printed nothing and had the status 0. On a mount that rename gives `EIO`.

**Found by.** An independent test that compared refused saves through the package with those on a mount.

**Cause.** Meta hears of [a refused last write](refused-last-write-was-published.md) only when its handle is closed. The kernel closes a process's descriptors as it ends.
The package instead calls `Client::shutdown`, which saves the writes and closes no handle. That is so at an exit, at `os._exit`, at SIGTERM and at `Client.close`.

**Fix.** Once a client that is ending has saved its writes, it reports the refusal of each open handle (`flush_before_end` in `client/src/client.rs`). That also covers a native handler of SIGTERM, and a mount that is stopped.

**Cost.** One call to meta for each such handle. A job that survives its native handler must write the refused bytes or cut them off, as after a `close`.
While meta is down, such an exit waits for it, as `close` does, and so does a mount's SIGTERM. A job's SIGTERM then takes 20 s.

**Test.** `test_a_refused_save_is_not_published_after_its_job_has_ended` in `testing/regressions/test_unclosed_saves.py`.
