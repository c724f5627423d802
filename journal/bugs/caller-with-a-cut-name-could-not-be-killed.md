# A program whose name is not ASCII could not be killed during an outage

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** A program named `обучение.py` was waiting in a `read` while its host was cut off. `SIGKILL` did not end it.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The mount looks for the pending signal in `/proc/PID/status`, and read that file as UTF-8. The kernel cuts a thread's name at 15 bytes, even within a character. The read then failed, which was taken for "no signal".

**Fix.** The file is read as bytes, as a caller's other files already were.

**Test.** The last case of `test_a_read_can_be_killed_during_an_outage` in `testing/regressions/test_client_stalls.py`.
