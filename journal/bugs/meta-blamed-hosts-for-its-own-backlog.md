# Meta expired healthy hosts whose renewals were waiting in its own inbox

**Status:** fixed. **Kind:** lost data. **Area:** hangs and stalls.

**How it showed.** While [a checkpoint to one file](syncs-of-one-file-froze-meta.md) overloaded meta, it expired about 1,650 of 3,000 healthy hosts. Their unsynced slices were dropped, and their syncs gave `EIO`.

**Found by.** An outside test on 91 machines.

**Cause.** Renewals waited in the same queue as calls, and a host counted as heard only when its renewal was served. Ticks went on meanwhile, and counted the wait as the host's silence.

**Fix.** Renewals have a queue of their own, which each turn of the lock serves first (`meta/src/inbox.rs`). They are stamped on arrival, and no silence is counted past the oldest that is unread.
Renewals can also wait in their sockets. So a tick that has itself waited 0.3 s for a thread counts no silence either.

**Cost.** A dead host expires later by as long as renewals wait, or meta is starved.

**Test.** `no_client_loses_anything_because_the_leader_was_behind_or_cut_off` in `crates/meta/src/volume/tests/simulation/mod.rs`, with the planted bug `BacklogTakenForSilence`, `no_silence_is_counted_while_the_leader_is_starved` in `crates/meta/src/volume/tests/crowds.rs`, and `renewals_and_calls_do_not_wait_for_each_other` in `crates/meta/src/inbox.rs`.
