# Python: `fsync` through the read proxy did nothing

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A worker opened a file for reading, then for writing, wrote, and called `fsync` on the first file. The call
returned, the process was killed, and the write was gone.

**Found by.** An independent review of the clients.

**Cause.** The package assumed that a process which reads through the proxy has written nothing. But a file keeps its proxy handle
after its process has connected directly.

**Fix.** `File.fsync` opens such a file again through the process's own connection, and syncs that handle. A proxy handle refuses
to sync.

**Cost.** A process that syncs a file now connects to the cluster, even if it only reads.

**Test.** `test_a_sync_through_the_proxy_covers_the_writes_of_its_process` in `python/tests/test_proxy.py`.
