# A chain dropped its heirs before the spare had its copy

**Status:** fixed. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** A chain was down to one member, with a write in flight, and a slow spare was copying from it. That member's drive was destroyed.
The heir had every synced byte, but after `catena trust` the file gave `EIO` until `catena accept`.

**Found by.** The outside check of the promises.

**Cause.** The spare asked for the end of its pass once it had received its last chunks, and not once it had written them (`chain/src/join.rs`).
The member then had its heirs dropped, and committed the write. A reader could have seen that write, so the former heir counted as behind.

**Fix.** The spare waits for its disk.

**Cost.** The write in flight waits for up to four more chunks to be written.

**Test.** `the_heirs_stay_until_a_spares_last_copy_is_on_its_disk` in `crates/chain/tests/scenarios/main.rs`.
