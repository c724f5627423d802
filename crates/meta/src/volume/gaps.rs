//! Which files have gaps: bytes that nobody wrote, because a write further on grew the file past them.
//!
//! Clients get this as `Attributes::gaps_end`. With [`Feature::StoredGaps`] it is in the tree, and is committed together
//! with the file's size. Without, it is only in the leader's memory, so a new leader knows of no gaps.

use catena_types::{Feature, InodeId};

use super::Volume;
use crate::tree::{Change, GapEnds};

/// Gaps are remembered for this many files.
const MAX_FILES_WITH_GAPS: usize = 100_000;

impl Volume {
    /// Where the file's last gap ends, or 0.
    pub(super) fn gaps_end(&self, inode: InodeId) -> u64 {
        self.gap_ends().get(&inode).copied().unwrap_or(0)
    }

    /// The file has grown past bytes that nobody wrote, up to `end`.
    pub(super) fn record_gap(&mut self, inode: InodeId, end: u64) {
        if end > 0 {
            self.mark_as_sparse(inode);
        }
        if end > self.gaps_end(inode) {
            let ends = self.gap_ends();
            let is_full = ends.len() >= MAX_FILES_WITH_GAPS && !ends.contains_key(&inode);
            if let Some(&oldest) = ends.keys().next().filter(|_| is_full) {
                self.set_gaps_end(oldest, 0);
            }
            self.set_gaps_end(inode, end);
        }
    }

    /// The file has been cut to `size`. Pass 0 for a file that is removed.
    pub(super) fn truncate_gaps(&mut self, inode: InodeId, size: u64) {
        if size < self.gaps_end(inode) {
            self.set_gaps_end(inode, size);
        }
    }

    /// Moves the gaps that are only in memory into the tree, if the format level now allows that.
    pub(super) fn store_gaps(&mut self) {
        for (inode, end) in std::mem::take(&mut self.unstored_gap_ends) {
            self.set_gaps_end(inode, end);
        }
    }

    fn gap_ends(&self) -> &GapEnds {
        if self.stores_gaps() { &self.tree.gap_ends } else { &self.unstored_gap_ends }
    }

    fn set_gaps_end(&mut self, inode: InodeId, end: u64) {
        if self.stores_gaps() {
            self.change(Change::GapsEnd { inode, end });
        } else if end > 0 {
            self.unstored_gap_ends.insert(inode, end);
        } else {
            self.unstored_gap_ends.remove(&inode);
        }
    }

    fn stores_gaps(&self) -> bool {
        self.tree.format_level.allows(Feature::StoredGaps)
    }
}
