//! Keeps an owner within its volume's quota. It asks before it buffers, so a write that has returned is never
//! lost for want of quota.

use std::ops::Range;

use catena_wire::meta::{self, Operation, Reply};

use super::Owner;
use crate::inode::{Guard, Inode, State};
use crate::piece::{CHUNK, indexes};
use crate::{Error, Result};

/// A quota grant that an owner must ask for.
pub(super) struct MissingQuota {
    allocated_bytes: u64,
    /// The part of that which is for copies of frozen chunks.
    copied_bytes: u64,
}

impl State {
    /// The quota grant that an owner needs before it writes `range`, or `None` if its grant is enough. An empty range
    /// only makes the file that long.
    pub(super) fn missing_quota(&self, range: &Range<u64>) -> Option<MissingQuota> {
        let owner = self.owner.as_ref().filter(|owner| owner.quota_grant != meta::UNLIMITED)?;
        let is_new = |index: &u64| {
            !range.is_empty()
                && self.layout.place(*index).is_none()
                && owner.outbox.buffers.get(index).is_none_or(|buffer| !buffer.has_writes())
        };
        let meta::Attributes { size, allocated_bytes, .. } = self.attributes;
        let chunks = owner.chunks + indexes(range).filter(is_new).count() as u64;
        let grown = chunks.saturating_mul(CHUNK).min(size.max(range.end));
        let copied: u64 = indexes(range).map(|index| self.bytes_to_copy(index)).sum();
        let needed = grown.saturating_add(owner.copied_bytes + copied);
        (needed > owner.quota_grant && (grown > allocated_bytes || copied > 0))
            .then_some(MissingQuota { allocated_bytes: needed, copied_bytes: owner.copied_bytes + copied })
    }

    /// As [`Self::missing_quota`], for punching a hole once the file has `size` bytes. Each frozen chunk that the hole touches is replaced by a new one.
    pub(super) fn missing_quota_to_punch(&self, range: &Range<u64>, size: u64) -> Option<MissingQuota> {
        let owner = self.owner.as_ref().filter(|owner| owner.quota_grant != meta::UNLIMITED)?;
        let chunks = self.layout.slice(indexes(range));
        let copied: u64 = chunks.places().map(|(index, _)| self.bytes_to_copy_at_size(index, size)).sum();
        let grown = owner.chunks.saturating_mul(CHUNK).min(size);
        let needed = grown.saturating_add(owner.copied_bytes + copied);
        (needed > owner.quota_grant && copied > 0)
            .then_some(MissingQuota { allocated_bytes: needed, copied_bytes: owner.copied_bytes + copied })
    }

    /// The space that a write to this chunk takes because the chunk is frozen, and has no buffered write yet.
    pub(super) fn bytes_to_copy(&self, index: u64) -> u64 {
        self.bytes_to_copy_at_size(index, self.attributes.size)
    }

    fn bytes_to_copy_at_size(&self, index: u64, size: u64) -> u64 {
        let is_buffered = |owner: &Owner| owner.outbox.buffers.get(&index).is_some_and(|it| it.has_writes());
        let is_copied = self.locate(index).is_some_and(|chunk| chunk.is_frozen())
            && !self.owner.as_deref().is_some_and(is_buffered);
        if is_copied { size.saturating_sub(index * CHUNK).min(CHUNK) } else { 0 }
    }
}

/// The ownership may have ended when this returns.
pub(super) fn ask(inode: &Inode, state: &mut Guard<'_>, missing: MissingQuota) -> Result<()> {
    let MissingQuota { allocated_bytes, copied_bytes } = missing;
    let epoch = state.mode.epoch().expect("only an owner has a quota grant");
    let operation = Operation::RequestQuota { inode: inode.id, epoch, allocated_bytes, copied_bytes };
    match Guard::unlocked(state, || inode.session.call(operation)) {
        Ok(Reply::QuotaGrant(quota_grant)) => {
            state.owner_at(epoch).into_iter().for_each(|owner| owner.quota_grant = quota_grant);
            Ok(())
        }
        Ok(_) => Err(Error::unexpected_reply()),
        // Another thread gave the file up meanwhile.
        Err(error) if error.is(meta::Error::Recalled) && state.owner_at(epoch).is_none() => Ok(()),
        Err(error) => Err(error),
    }
}
