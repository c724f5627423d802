//! Fails the sync of a file that has a chunk in doubt. A chain can lose a write after it has acknowledged it, so the writes' own
//! outcomes do not show that.
//!
//! Meta is asked only from a chain's rollback until the volume has no doubt left.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use catena_wire::meta::{Operation, Reply};

use crate::client::Core;
use crate::inode::{Guard, Inode};
use crate::{Error, Result};

/// How far one volume has dealt with the rollbacks, as counts of those that this client has seen.
#[derive(Default)]
pub(crate) struct RollbackCounts {
    known: AtomicU64,
    without_doubts: AtomicU64,
}

impl Core {
    /// Call it once this client's writes to the file are published.
    pub fn check_not_in_doubt(&self, inode: &Inode, state: &mut Guard<'_>) -> Result<()> {
        let (seen, counts) = (self.io.chunks.rollbacks_seen(), &inode.session.rollbacks);
        if seen <= counts.without_doubts.load(Relaxed) || state.is_immutable || state.is_directory() {
            return Ok(());
        }
        let rollbacks =
            if seen > counts.known.load(Relaxed) { self.io.chunks.rolled_back_chains() } else { Vec::new() };
        let operation = Operation::CheckDoubts { inode: inode.id, rollbacks };
        match Guard::unlocked(state, || inode.session.call(operation)) {
            Ok(Reply::NotInDoubt { knows_rollbacks, has_doubts }) => {
                let known = if knows_rollbacks { seen } else { 0 };
                counts.known.fetch_max(known, Relaxed);
                counts.without_doubts.fetch_max(if has_doubts { 0 } else { known }, Relaxed);
                Ok(())
            }
            Ok(_) => Err(Error::unexpected_reply()),
            Err(error) => Err(error),
        }
    }
}
