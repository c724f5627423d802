//! The kernel's write-backs of mapped pages.

use std::time::{Duration, Instant};

use catena_client::{Handle, InodeId};
use rustix::io::Result;
use rustix::param::page_size;

use super::own_files::Pin;
use super::{Adapter, ToErrno};
use crate::fuse::abi::InHeader;
use crate::fuse::caller_memory::CallerMemory;
use crate::fuse::is_linux_at_least;
use crate::kernel::baselines;
use crate::kernel::kept_pages::{Check, PIPE_BYTES};
use crate::kernel::read_buffers::{Exposure, PassedPage};
use crate::kernel::write_backs::KEEPS_PAGES_IN_WRITE_BACK;

/// How long a write-back is held for a read. It is longer than a chain's failover.
const MAX_HOLD: Duration = Duration::from_secs(5);
/// The same if the read has no lease, and so may be waiting for this very drop.
const MAX_HOLD_FOR_LEASE: Duration = Duration::from_secs(1);

impl Adapter {
    /// Writes the bytes that mappings have changed in `pages`, and no others.
    pub(super) fn write_back(&self, node: u64, handle: Handle, offset: u64, pages: &[u8]) -> Result<()> {
        let (inode, bytes) = (self.nodes.inode(node), offset..offset.saturating_add(pages.len() as u64));
        self.kept_pages.note_write_back(inode, node, bytes.clone());
        let merge = |exposure| self.merge_pages(node, handle, offset, pages.to_vec(), exposure);
        self.files.read_buffers.while_writing_back(inode, bytes, merge)
    }

    fn merge_pages(
        &self,
        node: u64,
        handle: Handle,
        offset: u64,
        mut pages: Vec<u8>,
        mut exposure: Exposure,
    ) -> Result<()> {
        let inode = self.nodes.inode(node);
        let known = self.baselines.of(inode, node, offset, pages.len());
        // A pin leaves a page unchanged, and ordinary stores seldom do.
        let looks_pinned = baselines::has_unchanged_page(&known, &pages);
        let mut stalled_reads = Vec::new();
        // A drop writes back one page at a time.
        if pages.len() <= page_size() {
            exposure.may_be_filled |= self.hold_for_reads(inode, &mut stalled_reads);
        } else if !looks_pinned && is_linux_at_least(KEEPS_PAGES_IN_WRITE_BACK) {
            exposure.may_be_filled_unseen |=
                self.files.read_buffers.has_read_at_risk(inode, |read| self.may_fill_unseen(read, inode));
        }
        if exposure.may_be_filled {
            self.retrievals.refresh(&self.device, node, offset, &mut pages, |it| self.own_files.wait(&it));
        }
        let pin = match (looks_pinned || !stalled_reads.is_empty(), exposure.may_be_filled_unseen) {
            (true, _) => Pin::Likely,
            (false, true) => Pin::Possible,
            (false, false) => Pin::Unlikely,
        };
        let keep = |(piece, start)| {
            self.keep_pages(node, offset.checked_add(start)?, piece, pin)?;
            self.check_kept_pages(Check::Surplus);
            Some(())
        };
        let are_kept = is_linux_at_least(KEEPS_PAGES_IN_WRITE_BACK)
            && pages.chunks(PIPE_BYTES).zip((0..).step_by(PIPE_BYTES)).try_for_each(keep).is_some();
        self.files.read_buffers.pass(&stalled_reads, are_kept.then_some(PassedPage { inode, node, offset }));
        let pages = bytes::Bytes::from(pages);
        let stored = pages.clone();
        let merge = move |present: &mut [u8], rivals| baselines::merge(&known, &stored, present, rivals);
        self.client.write_back(handle, offset, pages.len(), Box::new(merge)).errno()?;
        self.baselines.record(inode, node, offset, &pages);
        Ok(())
    }

    /// Waits for the reads that [may have pinned](crate::kernel::read_buffers) a page of the file.
    fn hold_for_reads(&self, inode: InodeId, stalled_reads: &mut Vec<u64>) -> bool {
        let began = Instant::now();
        let is_at_risk = |read| self.may_fill_unseen(read, inode);
        self.files.read_buffers.hold(inode, stalled_reads, is_at_risk, |read| {
            let limit =
                if self.client.may_read_at_once(InodeId(read.node)) { MAX_HOLD } else { MAX_HOLD_FOR_LEASE };
            began.elapsed() < limit && self.client.has_current_pages(inode)
        })
    }

    /// True also if the caller cannot be inspected.
    fn may_fill_unseen(&self, read: InHeader, inode: InodeId) -> bool {
        self.inspections.run(read, move || CallerMemory::new(read.pid).may_fill_unseen(inode.0))
            != Some(false)
    }

    /// See [`crate::kernel::write_backs::WriteBacks::await_all`].
    pub fn await_write_backs(&self, inode: InodeId, await_queue: impl Fn()) {
        if self.client.is_open_for_writing(inode) {
            self.write_backs.await_all(&self.nodes.all(inode), await_queue);
        }
    }

    /// See [`crate::kernel::write_backs::WriteBacks::await_earlier`].
    pub fn await_earlier_write_backs(&self, inode: InodeId, await_queue: impl Fn()) -> bool {
        self.write_backs.await_earlier(&self.nodes.all(inode), await_queue)
    }

    /// `None` if the kernel cannot be asked.
    pub(super) fn has_page(&self, node: u64, offset: u64) -> Option<bool> {
        self.retrievals.has_page(&self.device, node, offset, |it| self.own_files.wait(&it))
    }

    /// Bytes that a read has put into a dropped page count as dropped writes.
    pub(super) fn check_kept_pages(&self, check: Check) {
        let is_absent = |node, offset| self.has_page(node, offset) == Some(false);
        // An older kernel drops a page before its write-back has arrived, so the page's absence proves nothing.
        let report = |inode| {
            if is_linux_at_least(KEEPS_PAGES_IN_WRITE_BACK) {
                let cause = "a read filled a page of a mapping after the kernel had dropped that page";
                self.client.record_lost_stores(inode, cause);
            }
        };
        self.kept_pages.check(check, is_absent, report);
        let is_meant = |inode: InodeId| match check {
            Check::File(meant) | Check::ClosedFile(meant) => inode == meant,
            Check::All => true,
            Check::Surplus => false,
        };
        let is_gone = |inode, offset| {
            let nodes = self.files.nodes_with_pages(inode);
            !nodes.is_empty() && nodes.into_iter().all(|node| is_absent(node, offset))
        };
        self.files.read_buffers.check_debts(is_meant, is_gone, report);
    }
}
