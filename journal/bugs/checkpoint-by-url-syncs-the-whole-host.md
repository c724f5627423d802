# A distributed checkpoint to `catena://` syncs every file system of its host

**Status:** open. **Kind:** hang. **Area:** other.

**How it showed.** Two ranks of PyTorch 2.10 spent two minutes in `torch.distributed.checkpoint.save`, on a healthy cluster, until they were killed. Both were in `sync(2)`, waiting for a FUSE mount. Other labs on the host were running fault tests.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** PyTorch syncs each file with `os.fsync(stream.fileno())`, and calls `os.sync()` if the stream has no descriptor. The package's files have none. That call saves nothing of theirs, but the `close` after it does.

**Fix.** PyTorch has removed the call: 2.16 gives a warning instead. With a release that still has it, pass `storage_writer=FsspecWriter(URL, sync_files=False)`.
We tried giving the package's files a `fileno` that can be synced but not written: a directory's descriptor. Libraries take any descriptor for the file's own, so `torch.save` in its older format then failed with `EBADF`. A writable descriptor would swallow those bytes.

**Test.** `test_a_checkpoint_by_url_does_not_sync_the_whole_host` in `testing/regressions/test_python_environments.py` is expected to fail with PyTorch 2.10. It is skipped without PyTorch.
