# A distributed checkpoint to `catena://` syncs every file system of its host

**Status:** open. **Kind:** hang. **Area:** other.

**How it showed.** Two ranks of PyTorch 2.10 spent two minutes in `torch.distributed.checkpoint.save`, on a healthy cluster, until they were killed. Both were in `sync(2)`, waiting for a FUSE mount. Other labs on the host were running fault tests.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** PyTorch syncs each file with `os.fsync(stream.fileno())`, and calls `os.sync()` if the stream has no descriptor. The package's files have none. That call saves nothing of theirs, but the `close` after it does.

**Fix.** None yet. To avoid the call, pass `storage_writer=FsspecWriter(URL, sync_files=False)`. A `fileno` that led to another file would be no cure, because libraries such as numpy write to it.

**Test.** `test_a_checkpoint_by_url_does_not_sync_the_whole_host` in `testing/regressions/test_python_environments.py` is expected to fail with PyTorch 2.10. It is skipped without PyTorch.
