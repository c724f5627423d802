# Python: a text file that was never closed lost its last writes at exit

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A program wrote to a file in text mode, and ended without closing it. It exited with status 0 and no message, and the file was empty.
That took only a function as `sys.excepthook`, or one of the program's classes in `typing.List[...]`. The same program saved its text through a mount.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Python's text files and buffers flush in their finalisers. If anything keeps the program's globals alive, those run after the interpreter has emptied
the package's modules. The write then raised a `TypeError`, which finalisers ignore. Python's own files need no module.

**Fix.** An `atexit` handler flushes each text file and buffer that wraps a file of the package, even after `gc.freeze`. From then on a text file holds nothing back, since other exit handlers may still write.
Writes also work after that handler, as those of Python's own files do. `sys.modules` holds only copies of the modules that a write needs, so the interpreter does not empty the originals, and they use no other module to write.
A file that is finalised during the exit stays open for the buffers around it, and the client syncs it at the very end.

**Cost.** One pass over the process's objects at exit, if it has opened a file for writing.

**Test.** `test_a_process_that_ends_saves_its_writes_and_hands_back_its_leases` in `python/tests/test_processes.py`, in the cases with a finaliser or an exit handler, and
`test_python_saves_what_a_late_exit_handler_writes_to_a_buffer` in `testing/regressions/test_write_guarantees.py`.
