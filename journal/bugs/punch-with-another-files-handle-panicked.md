# A punch with another file's handle made the mount panic

**Status:** fixed. **Kind:** hang or crash. **Area:** other.

**How it showed.** The `fuse` target of `make fuzz` panicked after 4,288 inputs, when a count of lease keepers fell below zero.

**Found by.** The fuzzer's `fuse` target.

**Cause.** A `FALLOCATE` request names its file twice: by its node and by its handle. The keeper was made for the node, counted on the handle's file, and later subtracted from the node's.
No kernel sends a request in which the two differ.

**Fix.** The client refuses a keeper of another file with `EBADF`, before it changes anything.

**Test.** `a_punch_refuses_the_lease_keeper_of_another_file` in `crates/catena/tests/files/leases.rs`. The fuzzer saved no input, because the panic came on another thread.
