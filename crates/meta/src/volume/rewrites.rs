//! Ends a file's [dropped writes](super::syncs) once every byte at which they may have been has been written again or cut off.
//!
//! Meta does not see writes, so a loss begins as the whole file. Its end is known if the writer had promised to stay within the
//! size, had only range leases, or stored to a mapping. Otherwise the lost writes may lie anywhere past the size, until a truncate.
//!
//! An owner's lost appends all lie past the size that it had published. A truncate to that size ends such a loss, but renews nothing.
//!
//! A host also remembers the writes that it has dropped itself, and may report them late. Every grant says when the file was
//! last *renewed*, by being emptied or wholly rewritten, and a loss from before then does not count.
//!
//! Invariant: a byte leaves the missing ones only by a truncate, or by a durable write that began after the latest loss.
//!
//! Without [`Feature::StoredFlaws`] only a sync or emptying the file ends a loss.

use std::ops::Range;

use catena_types::{CHUNK_BYTES, ClientId, Feature, InodeId};
use catena_wire::meta::{MAX_REWRITTEN_RANGES, Serial};

use super::Volume;
use super::byte_ranges::{with, within_limit, without};
use crate::tree::{Change, LossExtent};

/// For a loss of which nothing more is known.
pub const ANYWHERE: Range<u64> = 0..u64::MAX;

impl Volume {
    /// Where the writer may have unsynced writes.
    pub(super) fn bytes_at_risk(&self, inode: InodeId, writer: ClientId) -> Range<u64> {
        let leased_end = self.range_index.held_by(inode, writer).map(|lease| lease.indexes.end).max();
        let only_overwrites = self.leases.owner(inode) == Some(writer)
            && self.leases.get(inode, writer).is_some_and(|hold| hold.only_overwrites)
            && !self.tree.proposals.contains_key(&inode);
        match leased_end {
            Some(end) => 0..self.whole_file(inode).end.max(end.saturating_mul(CHUNK_BYTES.into())),
            None if only_overwrites => self.whole_file(inode),
            None => ANYWHERE,
        }
    }

    /// An offset before which none of the writer's unsynced appends began. Only an owner's are known to follow all the file's bytes.
    pub(super) fn unsynced_tail_start(&self, inode: InodeId, writer: ClientId) -> u64 {
        let Ok(file) = self.tree.file(inode) else { return 0 };
        // If a proposal's chunk has not landed, that is a loss of its own.
        let proposed = self.tree.proposals.get(&inode).map_or(0, |proposal| proposal.size);
        if self.leases.owner(inode) == Some(writer) { file.record.size.max(proposed) } else { 0 }
    }

    /// Never empty, so that a loss there does not end by itself.
    pub(super) fn whole_file(&self, inode: InodeId) -> Range<u64> {
        0..self.tree.file(inode).map_or(1, |file| file.record.size.max(1))
    }

    /// Adds to the missing bytes. Call before `dropped` becomes the file's latest loss, unless it is that already.
    pub(super) fn extend_loss(&mut self, inode: InodeId, bytes: Range<u64>, dropped: Serial) {
        let (old, since) = (self.loss_extent(inode), self.next_serial());
        let missing = within_limit(with(&old.missing, bytes));
        let rewritten_from = if missing == [(0, missing[0].1)] { None } else { old.rewritten_from };
        self.set_loss_extent(inode, LossExtent { dropped, since, missing, rewritten_from, ..old });
    }

    /// As [`Self::record_dropped_stores`], for stores that were all made before `serial`.
    pub(super) fn record_earlier_stores(&mut self, inode: InodeId, serial: Serial) {
        let since = self.loss_extent(inode).since.max(serial);
        self.record_dropped_stores(inode);
        let extent = self.loss_extent(inode);
        if since < extent.since {
            self.set_loss_extent(inode, LossExtent { since, ..extent });
        }
    }

    /// For durable writes that were all made after the serial `began`.
    pub(super) fn record_rewritten(&mut self, inode: InodeId, began: Serial, ranges: &[(u64, u64)]) {
        self.give_up_known_stores(inode);
        let mut extent = self.loss_extent(inode);
        if began > extent.since && !extent.missing.is_empty() {
            for &(start, end) in ranges.iter().take(MAX_REWRITTEN_RANGES).filter(|(start, end)| start < end) {
                extent.missing = without(&extent.missing, start..end);
            }
            let is_whole = ranges.first().is_some_and(|it| it.0 == 0 && it.1 >= self.whole_file(inode).end);
            let earlier = extent.rewritten_from.filter(|_| !is_whole);
            extent.rewritten_from = Some(began.min(earlier.unwrap_or(began)));
            self.shrink_loss(inode, extent);
        }
    }

    /// For a truncate. Even one that grows the file would have cut off the lost writes beyond `size`.
    pub(super) fn cut_loss(&mut self, inode: InodeId, size: u64) {
        let extent = self.loss_extent(inode);
        if self.lost_tail_start(inode).is_some_and(|start| size <= start) {
            self.end_loss(inode);
        } else if !extent.missing.is_empty() {
            let missing = without(&extent.missing, size..u64::MAX);
            self.shrink_loss(inode, LossExtent { missing, ..extent });
        }
    }

    /// Call before an emptied file's losses are forgotten.
    pub(super) fn record_emptied(&mut self, inode: InodeId) {
        let state = self.sync_state(inode);
        if state.dropped.is_some()
            || state.reported > Serial::default()
            || self.tree.loss_extents.contains_key(&inode)
            || self.has_stores_in_doubt(inode)
        {
            let renewed = self.next_serial();
            self.set_loss_extent(inode, LossExtent { renewed, ..LossExtent::default() });
        }
    }

    pub(super) fn renewed(&self, inode: InodeId) -> Serial {
        self.tree.loss_extents.get(&inode).map(|extent| extent.renewed).unwrap_or_default()
    }

    /// For a file that is being removed.
    pub(super) fn forget_loss_extent(&mut self, inode: InodeId) {
        if self.tree.loss_extents.contains_key(&inode) {
            self.change(Change::LossExtent { inode, extent: None });
        }
    }

    fn shrink_loss(&mut self, inode: InodeId, mut extent: LossExtent) {
        if !self.tree.format_level.allows(Feature::StoredFlaws) {
            return;
        }
        extent.missing = within_limit(extent.missing);
        if extent.missing.is_empty() {
            extent.renewed = extent.rewritten_from.unwrap_or(extent.since);
            self.end_loss(inode);
        }
        self.set_loss_extent(inode, extent);
    }

    /// The stored extent may be that of an earlier loss, or absent, as after a restore.
    fn loss_extent(&self, inode: InodeId) -> LossExtent {
        let none = LossExtent { renewed: self.renewed(inode), ..LossExtent::default() };
        let Some(dropped) = self.sync_state(inode).dropped else { return none };
        let stored = self.tree.loss_extents.get(&inode).filter(|extent| extent.dropped == dropped);
        let missing = vec![(ANYWHERE.start, ANYWHERE.end)];
        stored.cloned().unwrap_or(LossExtent { dropped, since: dropped, missing, ..none })
    }

    fn set_loss_extent(&mut self, inode: InodeId, extent: LossExtent) {
        if self.tree.format_level.allows(Feature::StoredFlaws)
            && self.tree.loss_extents.get(&inode) != Some(&extent)
        {
            self.change(Change::LossExtent { inode, extent: Some(extent) });
        }
    }
}
