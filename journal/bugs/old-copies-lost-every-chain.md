# Drives that lost their last writes lost the whole file system

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** All drives lost the last 0.3 s of their writes in a power cut. Every chain was then unavailable for good, including those that had taken no write. Putting the real drives back, after snapshots had been attached by mistake, did not help.

**Found by.** An independent review of the control plane, and the outside check of the promises.

**Cause.** A drive that opens with a lower commit sequence than the manager has heard is an old copy. Old copies were removed from their chains even if nothing else was left, and nothing could give a member to a chain that had none.

**Fix.** An old copy stays on record as a former holder. If no better holder is up, the status asks for `catena trust`, which lets the best one take over, compares the others with it, and raises the warning that writes may have been lost.
An unproven chain compares old copies too. Only their committed versions count, because a version that an old copy has merely staged may have been dropped long ago.

**Cost.** An unproven chain serves nothing until an old copy has caught up, which takes long if the copy is very old.

**Test.** `old_copies_bring_the_chain_back_at_the_operators_word_with_a_warning` in `crates/manager/src/planner/tests/outages.rs`, `test_older_data_survives_when_every_drive_loses_its_last_writes` in `testing/regressions/test_outages.py`, and the planted bug `OldCopyForgotten`.
