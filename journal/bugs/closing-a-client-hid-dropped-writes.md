# Closing a client hid dropped writes

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A write returned, and was dropped in the background because the drives were full. `Client.close()` succeeded.
The client reconnected with no memory of the error, so a rename published the empty file. A mount's stop and a Python process's
exit were silent in the same way.

**Found by.** An independent review of the clients.

**Cause.** `Client::shutdown` reported only errors that arose during the call, and looked only at files that still had something
to flush.

**Fix.** After the flush, it fails if any file has dropped writes that no sync has reported. A `close()` that Ctrl-C interrupts
keeps its connection, so that the next one cannot succeed without flushing.

**Test.** `test_closing_a_client_reports_writes_that_were_dropped_earlier` in `python/tests/test_files.py`.
