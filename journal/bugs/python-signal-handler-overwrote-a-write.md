# In Python, a write after a signal replaced the write before it

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A signal arrived during `file.write`. Its handler wrote to the same file, or raised an exception after which the program wrote a last record. That record replaced the first bytes of the earlier write, and `close` succeeded.
The previous release has the same code.

**Found by.** An outside tester of the clients.

**Cause.** Python code moved the file's position after the native write. A handler runs exactly there, and so found the old position.

**Fix.** `File.write` is one native call, which reads the position, writes, and moves the position, and no handler can run inside it. A read whose position a handler has moved raises `RuntimeError`, as Python's own buffered files do.

At first, Python code still ran after that call. A tester found that a handler's exception there made an `io.BufferedWriter` store its bytes twice, as it always had in append mode.

**Cost.** None.

**Test.** `test_a_write_after_a_signal_does_not_replace_the_one_before` and the two tests after it in `python/tests/test_files.py`.
