# Python: a rename did not save the writes of the process's other client

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A process wrote a file with `catena.Client()`, renamed it through fsspec, and was killed. The file had its final name and no
contents.

**Found by.** An independent review of the clients.

**Cause.** Each `Client` has a session of its own, and a rename made only its own session's writes durable.

**Fix.** [Meta now makes a rename cover every client's writes](sync-ignores-other-hosts-writes.md), or fail.

**Test.** `test_a_move_saves_what_another_client_of_the_process_has_written` in `python/tests/test_fsspec.py`, and
`test_no_client_publishes_a_file_whose_writes_another_client_dropped` in `python/tests/test_files.py`.
