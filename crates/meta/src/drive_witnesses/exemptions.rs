//! Decides which changes need not wait for the witnesses, because their loss would do no harm. So hosts can mount, and
//! read closed files, while the witnesses are away. A new kind of change waits.

use crate::tree::{Change, Tree};

/// `tree` is as it was before the change.
pub fn needs_witnesses(change: &Change, tree: &Tree) -> bool {
    match change {
        // These come with other changes, or matter only while their client runs, and that is a witness itself.
        Change::NextNumber(_)
        | Change::Session { .. }
        | Change::Silence { .. }
        | Change::Address { .. }
        | Change::Outcome { .. }
        | Change::LockedMapping { .. }
        | Change::Mapper { .. }
        | Change::LocksOfClient { .. }
        | Change::Locks { .. } => false,
        // A leader that lacks the end of some work does that work again.
        Change::WriteEpoch { write_epoch: None, .. }
        | Change::Writer { present: false, .. }
        | Change::RangeLease { lease: None, .. }
        | Change::Garbage { garbage: None, .. } => false,
        // The rewriting that ends a loss has waited for them already, and the loss itself need not.
        Change::LossExtent { .. } => false,
        // It takes all the unsynced writes that it knows of for dropped.
        Change::SyncState { inode, state } => {
            let old = tree.sync_states.get(inode).copied().unwrap_or_default();
            state.unsynced > old.unsynced || state.proposed > old.proposed
        }
        _ => true,
    }
}
