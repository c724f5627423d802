# A server's death kills a Python job that does not ignore `SIGPIPE`

**Status:** fixed. **Kind:** hang or crash. **Area:** other.

**How it showed.** Jobs set `SIGPIPE` to its default and listed a directory in a loop. Within three deaths of meta, one died of the signal, without flushing. With `encrypt_bulk`, a storage server's death did the same.

**Found by.** An independent reading of the code against the promises, and then a test on a lab.

**Cause.** By reading: control connections and encrypted lanes send with `writev`, which has no `MSG_NOSIGNAL` (`wire/src/handshake.rs`, `wire/src/lane/transport.rs`).

**Fix.** They send with `sendmsg` and that flag (`wire/src/no_sigpipe.rs`).

**Cost.** None: it is as many system calls.

**Test.** `test_a_broken_connection_does_not_kill_a_program_that_gives_sigpipe_its_default` in `python/tests/test_signals.py`.
