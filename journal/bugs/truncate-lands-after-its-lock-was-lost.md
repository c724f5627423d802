# A partitioned host's truncate emptied the next lock holder's file

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A host held an `flock`, was partitioned, and called `ftruncate`. Ten seconds later another host took the lock, wrote and synced.
When the partition ended, the truncate succeeded and emptied the file. Appends, `fallocate`, and a removal or a rename of the locked file or over it landed in the same way.

**Found by.** An independent review of the clients, and the outside check of the promises.

**Cause.** The client checked the descriptor once, before the call began to wait. It sent the call again after the rejoin that reported the lost lock.

**Fix.** The client checks before every attempt. Meta refuses every copy that was sent before the rejoin, so no request in the network escapes the check.
If the check fails after a copy has been sent, the client *withdraws* the call: it sends the call once more with a flag, and meta either fails all copies or reports that
the call has taken effect. Simply giving up would be wrong for a large append that meta has ordered, since other hosts' appends wait until its writer has written it.

**Cost.** A new field in `Call` and two new errors, in protocol 8. A meta server of protocol 7 skips the field, so during an upgrade it still carries out a call that had been sent before the loss.

**Test.** `no_change_of_a_partitioned_lock_holder_lands_under_the_next_holder` and `a_partitioned_lock_holder_neither_removes_nor_replaces_the_next_holders_file` in `crates/catena/tests/files/late_changes.rs`,
and `a_withdrawn_call_never_takes_effect_unless_it_has_already` in `crates/meta/src/volume/tests/late_changes.rs`.
