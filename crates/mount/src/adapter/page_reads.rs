//! Serves the reads that fill the kernel's pages, for mappings, `sendfile` and `splice`.

use std::ops::Range;

use catena_client::{Handle, Interrupt, ReadKind};
use rustix::io::{Errno, Result};

use super::{Adapter, ToErrno};
use crate::fuse::abi::{InHeader, TransferIn};
use crate::fuse::caller::{self, SystemCall};
use crate::kernel::lease_waits::may_be_one_folio;
use crate::memory::ReadData;

impl Adapter {
    /// Call for the node of an open file, if it may just have got pages or been opened.
    pub(super) fn note_mapped(&self, node: u64) {
        if let Some(size) = self.files.size_if_paged(node)
            && !self.client.is_immutable(self.nodes.inode(node))
        {
            self.mapped.add(node, size);
            if self.client.is_open_for_writing(self.nodes.inode(node)) {
                self.files.note_writable_pages(node);
            }
        }
    }

    pub(super) fn read_pages(
        &self,
        node: u64,
        header: InHeader,
        request: TransferIn,
        interrupt: Interrupt,
        mut read: impl FnMut(ReadKind) -> Result<ReadData>,
    ) -> Result<ReadData> {
        let (handle, length) = (Handle(request.handle), request.size as usize);
        let (inode, bytes) =
            (self.nodes.inode(node), request.offset..request.offset.saturating_add(length as u64));
        if self.is_one_page_view(inode)? {
            return read(ReadKind::PageCache);
        }
        let has_dropped = self.device.watch_drops(node);
        self.kept_pages.note_page_read(inode, node, bytes.clone());
        self.windows.note_page_read(node, bytes.clone());
        let mut lease = self.client.page_lease(handle).errno()?;
        let filled = loop {
            let mut wait = Some(self.lease_waits.begin(header, bytes.clone(), interrupt.clone()));
            let filled = self.files.read_pages(inode, node, bytes.clone(), &interrupt, || {
                let size = lease.acquire().errno()?;
                drop(wait.take());
                // Under this lease it asks meta nothing, and the size is raised below.
                self.client.follow_size(handle).errno()?;
                // Past the end, the remembered size is too large. Preparing would make the kernel ignore the short answer
                // that corrects it, and keep pages of zeros.
                if request.offset < size {
                    // `getattr` may ask meta, and so wait for a recall that waits for this read.
                    let fetch = || self.client.published_attributes(inode).errno();
                    self.files.prepare_for_pages(node, size, || lease.held_up(), fetch)?;
                }
                self.note_mapped(node);
                read(ReadKind::PageCache)
            })?;
            // Drops no longer go around this read, so one that begins after this check drops these pages too.
            if lease.holds() {
                break filled;
            }
        };
        if filled.length() < length {
            self.end_pages(node, header, &bytes, filled.length() as u64, has_dropped())?;
        }
        if self.client.is_open_for_writing(inode) {
            self.baselines.record(inode, node, request.offset, &filled.joined());
        }
        Ok(filled)
    }

    /// Call before a short answer to a page read, which tells the kernel where the file ends.
    ///
    /// The kernel ignores that if a drop or another short answer has overtaken the read, and keeps zeros up to its
    /// remembered size. So if that size may be too large, the read had better fail. The kernel repeats read-ahead by itself,
    /// but a page fault gives `SIGBUS`, which is right only past the end.
    fn end_pages(
        &self,
        node: u64,
        header: InHeader,
        bytes: &Range<u64>,
        length: u64,
        is_overtaken: bool,
    ) -> Result<()> {
        let (end, is_read_ahead) = (bytes.start + length, !may_be_one_folio(bytes));
        if self.files.may_be_longer_than(node, end) {
            let call = move || caller::system_call(header.pid);
            let must_fail = if length == 0 {
                // Read-ahead past the end must not overtake the read of the last page.
                !self.files.repeats_read_past_end(node, bytes) || is_read_ahead || is_overtaken
            } else {
                is_overtaken
                    && (is_read_ahead || self.inspections.run(header, call) == Some(SystemCall::Splice))
            };
            if must_fail {
                return Err(Errno::INTR);
            } else if length == 0 {
                self.device.count_as_drop(node);
            }
        } else if length == 0
            && (bytes.end - bytes.start > rustix::param::page_size() as u64
                || !self.files.repeats_read_past_end(node, bytes))
        {
            // The answer for the last page has been noted, but may not have reached the kernel.
            return Err(Errno::INTR);
        }
        self.files.note_end_of_pages(node, end, length > 0 && !is_overtaken);
        Ok(())
    }
}
