# Python: reads failed for good once the proxy's directory was removed

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** After a cleaner had removed `$TMPDIR/catena-UID`, every read that needed a new connection raised
`ConnectionRefusedError`.

**Found by.** An independent review of the clients.

**Cause.** The directory was made only before the first connection, and only that connection could fall back on the cluster.

**Fix.** The directory is made and checked whenever a proxy is started. If no proxy can be started, any call connects directly,
opens its files again, and repeats.

**Test.** `test_reads_go_on_after_a_cleaner_has_removed_the_proxys_directory` in `python/tests/test_proxy.py`.
