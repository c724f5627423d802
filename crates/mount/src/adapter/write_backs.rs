//! The kernel's write-backs of mapped pages.

use catena_client::{Handle, InodeId};
use rustix::io::Result;

use super::{Adapter, ToErrno};
use crate::fuse::abi::InHeader;
use crate::fuse::caller_memory::CallerMemory;
use crate::fuse::{caller, is_linux_at_least};
use crate::kernel::baselines;
use crate::kernel::kept_pages::{Check, PIPE_BYTES};
use crate::kernel::pinned_pages::Unchanged;

/// From this version on, a page stays in the cache until its write-back has been answered.
const KEEPS_PAGES_IN_WRITE_BACK: (u32, u32) = (6, 16);

impl Adapter {
    /// Writes the bytes that mappings have changed in `pages`, and no others.
    pub(super) fn write_back(&self, node: u64, handle: Handle, offset: u64, pages: &[u8]) -> Result<()> {
        let inode = self.nodes.inode(node);
        self.files.read_buffers.note_write_back();
        self.kept_pages.note_write_back(inode, node, offset..offset.saturating_add(pages.len() as u64));
        let known = self.baselines.of(inode, node, offset, pages.len());
        let unchanged = baselines::find_unchanged(&known, pages, &self.pinned_pages.read_ends());
        let filled = self.hold_for_reads(inode, node, offset, pages, unchanged);
        let pages = filled.as_deref().unwrap_or(pages);
        if is_linux_at_least(KEEPS_PAGES_IN_WRITE_BACK) {
            // Ordinary stores seldom leave a page unchanged, and so seldom pay for this.
            let mut pieces = pages.chunks(PIPE_BYTES).zip((offset..).step_by(PIPE_BYTES));
            pieces.try_for_each(|(piece, offset)| {
                self.keep_pages(node, offset, piece, unchanged.is_any)?;
                self.check_kept_pages(Check::Surplus);
                Some(())
            });
        }
        let stored = pages.to_vec();
        let merge =
            move |present: &mut [u8], has_rivals| baselines::merge(&known, &stored, present, has_rivals);
        self.client.write_back(handle, offset, pages.len(), Box::new(merge)).errno()?;
        self.baselines.record(inode, node, offset, pages);
        Ok(())
    }

    /// Lets the reads that may have [pinned](crate::kernel::pinned_pages) these pages fill them. Returns their new bytes
    /// if one has.
    fn hold_for_reads(
        &self,
        inode: InodeId,
        node: u64,
        offset: u64,
        pages: &[u8],
        unchanged: Unchanged,
    ) -> Option<Vec<u8>> {
        let hold = self.pinned_pages.hold(inode, unchanged)?;
        if !is_linux_at_least(KEEPS_PAGES_IN_WRITE_BACK) {
            return None;
        }
        // A read sends its request only once it has pinned all of its buffer, for which it may need more pages.
        let has_admitted = unchanged.is_any && self.client.finish_page_reads(inode);
        hold.await_reads(
            |read| self.may_fill_unseen(read, inode),
            |source| self.client.may_read_at_once(source),
            || self.client.has_current_pages(inode),
        );
        let mut filled = pages.to_vec();
        self.retrievals.refresh(&self.device, node, offset, &mut filled);
        if filled == pages {
            hold.note_needless();
            return None;
        }
        if has_admitted {
            // The reader waits for this page. Afterwards it would pin its next buffer ahead of the drop.
            self.files.drop_pages_from(node, offset + pages.len() as u64);
        }
        Some(filled)
    }

    /// Bytes that a read has put into a dropped page count as dropped writes.
    pub(super) fn check_kept_pages(&self, check: Check) {
        if let Check::File(inode) | Check::ClosedFile(inode) = check {
            self.splices.close(inode);
        }
        let is_absent = |node, offset| {
            self.retrievals.is_absent(&self.device, node, offset, |answer| self.splices.wait(&answer))
        };
        self.kept_pages.check(check, is_absent, |inode| self.client.record_lost_stores(inode));
    }

    fn may_fill_unseen(&self, read: InHeader, inode: InodeId) -> bool {
        let inspect = move || CallerMemory::new(read.pid).may_fill_unseen(inode.0);
        caller::is_in_other_namespace(read.pid) || self.inspections.run(read, inspect) != Some(false)
    }
}
