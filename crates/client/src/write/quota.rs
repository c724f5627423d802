//! Keeps an owner within its volume's quota. It asks before it buffers, so a write that has returned is never
//! lost for want of quota.

use std::ops::Range;

use catena_wire::meta::{self, Operation, Reply};

use crate::inode::{Guard, Inode, State};
use crate::piece::{CHUNK, indexes};
use crate::{Error, Result};

impl State {
    /// The allocated size that an owner must be allowed before it writes `range`, unless it is already.
    /// An empty range only makes the file that long.
    pub(super) fn lacking_allowance(&self, range: &Range<u64>) -> Option<u64> {
        let owner = self.owner.as_ref().filter(|owner| owner.allowance != meta::UNLIMITED)?;
        let is_new = |index: &u64| {
            !range.is_empty()
                && self.layout.place(*index).is_none()
                && owner.outbox.slots.get(index).is_none_or(|slot| !slot.has_writes())
        };
        let meta::Attributes { size, allocated_bytes, .. } = self.attributes;
        let chunks = allocated_bytes.div_ceil(CHUNK) + indexes(range).filter(is_new).count() as u64;
        let needed = chunks.saturating_mul(CHUNK).min(size.max(range.end));
        (needed > owner.allowance.max(allocated_bytes)).then_some(needed)
    }
}

/// The ownership may have ended when this returns.
pub(super) fn ask(inode: &Inode, state: &mut Guard<'_>, allocated_bytes: u64) -> Result<()> {
    let epoch = state.mode.epoch().expect("only an owner has an allowance");
    let operation = Operation::Allow { inode: inode.id, epoch, allocated_bytes };
    match Guard::unlocked(state, || inode.session.call(operation)) {
        Ok(Reply::Allowance(allowance)) => {
            state.owner_at(epoch).into_iter().for_each(|owner| owner.allowance = allowance);
            Ok(())
        }
        Ok(_) => Err(Error::unexpected_reply()),
        // Another thread gave the file up meanwhile.
        Err(error) if error.is(meta::Error::Recalled) && state.owner_at(epoch).is_none() => Ok(()),
        Err(error) => Err(error),
    }
}
