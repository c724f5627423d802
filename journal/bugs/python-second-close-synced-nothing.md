# Python: after Ctrl-C in `close`, a second `close` succeeded and synced nothing

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** Ctrl-C interrupted a `close` that was waiting for storage. The program called `close` again, which returned at once. When the process was then killed, the writes were lost.

**Found by.** A developer, by reading.

**Cause.** The interrupted call gave up the file's handle, and a file without a handle counted as finished.

**Fix.** The file remembers that its `close` did not finish. The next `close` opens the inode again and syncs it. A compressed file from `fs.open` passes that call on.
Python's own text files and buffers do not, as on a local disk. To keep the file open for their sake would make their finalisers wait for the very outage that Ctrl-C has just left.

**Cost.** The second `close` waits. Like `fsync`, it also reports another host's dropped writes.

**Test.** `test_a_close_after_an_interrupted_one_makes_the_writes_durable` in `python/tests/test_processes.py`.
