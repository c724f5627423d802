# Thousands of shared locks on one file stalled its volume

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** 3,000 hosts each took and dropped a shared lock on one file. That took 10 and 21 s, during which meta refused calls as busy.

**Found by.** `catena-test measure volumes LAB ranks`.

**Cause.** Each lock and unlock logged all of the file's locks, so the bytes grew with the square of the number of hosts. Meta refuses calls while 32 MiB of changes wait for the store.

**Fix.** From format level 8, if other clients have locks on the file too, meta logs only those of the client that asked. The same crowd takes 0.9 s.

**Cost.** A new kind of record in the log. At level 7 the bug remains.

**Test.** `a_crowds_shared_locks_are_each_logged_once` in `crates/meta/src/volume/tests/crowds.rs`.
