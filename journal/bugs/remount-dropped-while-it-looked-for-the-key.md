# `catena remount` failed on a healthy mount

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** Once, on a busy machine: "the mount has stopped: unexpected end of file".

**Found by.** A run of a script from an independent review of security, which was written for another bug.

**Cause.** By reading: the command connected, and only then searched `/proc` for the key. The supervisor closes a connection that brings no
request within a second.

**Fix.** The command finds the key first, and sends its request as soon as it has connected.

**Test.** `the_supervisor_may_drop_a_connection_from_before_the_search_for_the_key` in `crates/mount/src/supervisor/control.rs`.
