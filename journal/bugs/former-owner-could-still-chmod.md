# A former owner could still `chmod`

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** A user kept a descriptor of her directory. Root gave the directory to someone else, on another host. She then called
`fchmod`, and read the new owner's files.

**Found by.** An independent review of security.

**Cause.** For `SETATTR` the kernel compares the caller with the owner that it has cached, and does not fetch it first. Neither the mount
nor meta checked anything.

**Fix.** The mount tracks the owners that the kernel has for each node. Unless they are certainly the present ones, it repeats Linux's
checks, with the caller's groups and capabilities from `/proc`. Meta makes the change only if the owners are still those that were checked.

**Cost.** A new field in `SetAttributes`. A meta server of the last release skips it, which leaves one round trip in which a `chown` is
missed. While the kernel's owners are uncertain, a caller in another PID namespace cannot use a capability in place of ownership, and an
owner there is taken to be in the group that she names.

**Test.** `a_former_owner_cannot_change_what_another_host_has_given_away` and `a_capability_still_stands_in_for_ownership` in
`crates/catena/tests/mount/permissions.rs`.
