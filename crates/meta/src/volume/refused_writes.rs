//! Which bytes a file lacks because a descriptor was closed just after a refused write. Such a file *ends short*.
//!
//! Meta does not see writes, and a neighbour's slice or older contents may stand where the bytes belong. So each range stays on
//! record until a client says that it has written there, or a truncate cuts it off. Every grant tells its client where to look.

use std::ops::Range;

use catena_types::InodeId;

use super::Volume;
use super::byte_ranges::{Ranges, with, within_limit, without};
use crate::tree::Flaw;

impl Volume {
    /// A descriptor is being closed whose last write was refused.
    pub(super) fn record_refused_write(&mut self, inode: InodeId, bytes: Range<u64>) {
        if self.tree.file(inode).is_err() || bytes.is_empty() {
            return;
        }
        match self.sync_state(inode).dropped.filter(|_| self.is_unreadable(inode)) {
            Some(dropped) => self.extend_loss(inode, bytes, dropped),
            None => self.set_refused(inode, with(self.refused(inode), bytes)),
        }
    }

    /// For bytes that have been written durably, or cut off.
    pub(super) fn forget_refused_writes(&mut self, inode: InodeId, bytes: Range<u64>) {
        if self.ends_short(inode) && !bytes.is_empty() {
            self.set_refused(inode, without(self.refused(inode), bytes));
        }
    }

    /// Whether a refused last write has not been made good since.
    pub(super) fn ends_short(&self, inode: InodeId) -> bool {
        !self.refused(inode).is_empty()
    }

    /// From the first missing byte to the end of the last.
    pub(super) fn refused_span(&self, inode: InodeId) -> Option<(u64, u64)> {
        let ranges = self.refused(inode);
        Some((ranges.first()?.0, ranges.last()?.1))
    }

    pub(super) fn files_that_end_short(&self) -> impl Iterator<Item = InodeId> {
        self.tree.flaws.keys().chain(self.unstored_flaws.keys()).copied().filter(|&it| self.ends_short(it))
    }

    fn refused(&self, inode: InodeId) -> &[(u64, u64)] {
        if let Some(Flaw::RefusedWrites(ranges)) = self.flaw(inode) { ranges } else { &[] }
    }

    fn set_refused(&mut self, inode: InodeId, ranges: Ranges) {
        self.set_flaw(inode, (!ranges.is_empty()).then(|| Flaw::RefusedWrites(within_limit(ranges))));
    }
}
