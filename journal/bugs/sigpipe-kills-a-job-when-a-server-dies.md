# A server's death kills a Python job that does not ignore `SIGPIPE`

**Status:** open. **Kind:** hang or crash. **Area:** other.

**How it showed.** Jobs set `SIGPIPE` to its default and listed a directory in a loop. Within three deaths of meta, one died of the signal, without flushing. With `encrypt_bulk`, a storage server's death did the same.

**Found by.** An independent reading of the code against the promises, and then a test on a lab.

**Cause.** By reading: control connections and encrypted lanes send with `writev`, which has no `MSG_NOSIGNAL` (`wire/src/handshake.rs`, `wire/src/lane/transport.rs`).

**Fix.** None has been built. Send with `sendmsg` and that flag.

**Test.** None yet: the set-up of a first attempt failed.
