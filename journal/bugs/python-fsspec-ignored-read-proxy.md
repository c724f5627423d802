# Python: fsspec ignored `read_proxy`

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** A worker with `fsspec.filesystem("catena", read_proxy=False)` started a read proxy.

**Found by.** An independent review of the clients.

**Cause.** The name was missing from the list of settings that are passed on, and fsspec accepts unknown options silently.

**Fix.** It is passed on.

**Test.** `test_a_file_system_takes_every_setting_of_a_client` in `python/tests/test_fsspec.py`.
