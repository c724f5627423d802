//! A small write at the end of a shared file, as `program > log` makes, is ordered like an [append](super::appends).
//!
//! Unlike an append, it must not move up if a record ahead of it is lost, or gets a later place from a new leader. So it
//! follows only what is durable, or its own writer's other such writes. If it is out of place all the same, it is dropped.

use bytes::Bytes;
use catena_types::sabotage::Bug;
use catena_types::{ClientId, Feature, InodeId};
use catena_wire::meta::{Error, Reply, Serial};

use super::waiters::Waiter;
use super::{Attempt, Volume};
use crate::tree::Loss;

impl Volume {
    /// Orders a write at `offset`, or an append, and adds an [append lease](super::append_leases) if it can.
    pub(super) fn order_write(
        &mut self,
        waiter: &Waiter,
        inode: InodeId,
        (offset, bytes): (Option<u64>, &Bytes),
        oldest: Option<Serial>,
    ) -> Attempt<Reply> {
        let ordered = self.order(waiter, inode, (offset, bytes), oldest)?;
        let is_last = self.backlogs[&inode].ends_with(ordered.serial);
        Ok(match is_last.then(|| self.grant_append_lease(inode, waiter.client)).flatten() {
            Some(lease) => Reply::OrderedAndLeased { ordered, lease },
            None => Reply::Ordered(ordered),
        })
    }

    /// Fails unless a write at `offset` can be the backlog's next record, and return at once.
    pub(super) fn check_at_end(&mut self, client: ClientId, inode: InodeId, offset: u64) -> Attempt {
        self.tree.file(inode)?;
        self.complete_backlog(inode)?;
        self.recall_append_lease(inode, Serial(u64::MAX))?;
        let is_at_end = offset == self.end_of_backlog(inode)
            && (self.backlogs.has_only_writes_of(inode, client) || Bug::WriteOrderedBehindAppend.is_on())
            && self.tree.range_leases_in(inode, 0..u64::MAX).next().is_none()
            && self.tree.reservations_in(inode, 0..u64::MAX).next().is_none();
        let is_allowed =
            self.tree.format_level.allows(Feature::QuickLogs) && self.may_answer_early(inode, client);
        if is_at_end && is_allowed { Ok(()) } else { Err(Error::NotAtEnd.into()) }
    }

    /// For an inherited backlog that has just become complete.
    pub(super) fn drop_misplaced_writes(&mut self, inode: InodeId) {
        while let Some(writer) = self.backlogs[&inode].first_misplaced(self.tree.inodes[&inode].record.size) {
            self.lose_records_of(inode, writer, Loss::Overtaken);
        }
    }
}
