//! Fails the sync of a file that has a chunk missing or in doubt. A chain can lose a write after it has acknowledged it, so the writes' own
//! outcomes do not show that.
//!
//! Meta is asked only from a chain's rollback until the volume has no doubt left, and while it says that it may have lost files.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use catena_wire::meta::{Operation, Reply};

use crate::client::Core;
use crate::inode::{Guard, Inode};
use crate::{Error, Result};

/// How far one volume has dealt with the rollbacks, as counts of those that this client has seen.
#[derive(Default)]
pub(crate) struct RollbackCounts {
    known: AtomicU64,
    without_doubts: AtomicU64,
    /// As the leader last said.
    pub may_have_lost_files: AtomicBool,
}

impl Core {
    /// For a `close` or a `syncfs`, once this client's writes to the file are published. The chunks that have been lost may
    /// be the ones that it wrote.
    pub fn check_not_in_doubt(&self, inode: &Inode, state: &mut Guard<'_>) -> Result<()> {
        self.check_chunks(inode, state, false)
    }

    /// Unless the caller vouches only for its own writes, this also fails if the file is known to lack some of its bytes.
    pub fn check_chunks(&self, inode: &Inode, state: &mut Guard<'_>, is_for_own_writes: bool) -> Result<()> {
        let (seen, counts) = (self.io.chunks.rollbacks_seen(), &inode.session.rollbacks);
        let is_clear = seen <= counts.without_doubts.load(Relaxed)
            && (is_for_own_writes || !counts.may_have_lost_files.load(Relaxed));
        if is_clear || state.is_immutable || state.is_directory() {
            return Ok(());
        }
        let rollbacks =
            if seen > counts.known.load(Relaxed) { self.io.chunks.rolled_back_chains() } else { Vec::new() };
        let operation = Operation::CheckDoubts { inode: inode.id, rollbacks, is_for_own_writes };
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
