# Python: a text file that was never closed lost its last writes at exit

**Status:** partly fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A program wrote to a file in text mode, and ended without closing it. It exited with status 0 and no message, and the file was empty.
That took only a function as `sys.excepthook`, or one of the program's classes in `typing.List[...]`. The same program saved its text through a mount.

**Cause.** Python's text files and buffers flush in their finalisers. If anything keeps the program's globals alive, those run after the interpreter has emptied
the package's modules. The write then raised a `TypeError`, which finalisers ignore. Python's own files need no module.

**Fix.** An `atexit` handler flushes each text file and buffer that wraps a file of the package, even after `gc.freeze`. From then on a text file holds nothing back, since other exit handlers may still write.

**What remains.** A write after that handler can still be lost if it goes through an `io.BufferedWriter`, or if a finaliser makes it, as any Python code can fail by then.

**Cost.** One pass over the process's objects at exit, if it has opened a file for writing.

**Test.** `test_a_process_that_ends_saves_its_writes_and_hands_back_its_leases` in `python/tests/test_processes.py`, in the two cases "after the modules are cleared" and the two that follow them.
`test_python_saves_what_a_late_exit_handler_writes_to_a_buffer` in `testing/regressions/test_write_guarantees.py` is expected to fail.
