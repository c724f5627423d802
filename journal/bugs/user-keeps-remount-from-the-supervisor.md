# A user could keep `catena remount` from the supervisor

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** While a user kept connecting to the supervisor's socket, root was told that the supervisor was dead, and `remount --all`
skipped the mount and reported success.

**Found by.** An independent review of security.

**Cause.** The command tried to connect once, without waiting, and took a full queue for a missing supervisor.

**Fix.** The command finds the supervisor by its key, and then waits for a place in the queue. Running out of time is a failure.
`--all` takes root's mounts first, because a user's stopped supervisors hold it up for three minutes each.

**Test.** `a_supervisor_whose_queue_is_full_is_not_taken_for_dead` in `crates/mount/src/supervisor/control.rs`.
