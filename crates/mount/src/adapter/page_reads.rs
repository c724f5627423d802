//! Serves the reads that fill the kernel's pages, for mappings, `sendfile` and `splice`.

use catena_client::{Handle, InodeId, Interrupt, ReadKind};
use rustix::io::Result;

use super::sizes::PageFit;
use super::{Adapter, ToErrno};
use crate::fuse::abi::{InHeader, TransferIn};
use crate::fuse::caller::{self, SystemCall};
use crate::fuse::paused::{Pause, Users};
use crate::fuse::{own_mount, processes};
use crate::kernel::page_reads::ReadWait;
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
        let mut fit = PageFit::new(&self.sizes, node, bytes.clone());
        self.kept_pages.note_page_read(inode, node, bytes.clone());
        self.windows.note_page_read(node, bytes.clone());
        if self.client.is_open_for_writing(inode) {
            self.baselines.expect(inode, node, &bytes);
        }
        let mut lease = self.client.page_lease(handle).errno()?;
        let changes =
            ReadWait { interrupt: &interrupt, must_pass: &|| self.client.is_recall_kept_waiting(inode) };
        let filled = loop {
            fit.begin_attempt();
            let mut wait = Some(self.lease_waits.begin(header, bytes.clone(), interrupt.clone()));
            let filled = self.files.read_pages(inode, node, bytes.clone(), changes, || {
                let size = lease.acquire().errno()?;
                if !fit.await_followers(size)? {
                    return Ok(None);
                }
                drop(wait.take());
                // Under this lease it asks meta nothing, and the size is raised below.
                self.client.follow_size(handle).errno()?;
                if !fit.reach(size)? {
                    return Ok(None);
                }
                self.note_mapped(node);
                let filled = read(ReadKind::PageCache)?;
                Ok(fit.end(&filled, || self.pause_senders(inode, header))?.then_some(filled))
            })?;
            // Drops no longer go around this read, so one that begins after this check drops these pages too.
            if let Some(filled) = filled.filter(|it| lease.holds() && fit.claim(header, it)) {
                break filled;
            }
        };
        lease.record_user(header.pid, request.offset, caller::watch_progress(header.pid));
        if self.client.is_open_for_writing(inode) {
            self.baselines.record(inode, node, request.offset, &filled.joined());
            self.keep_stores_from_discard(node, &bytes)?;
        }
        Ok(filled)
    }

    /// Keeps every process from beginning a `sendfile` or a `splice` of the file. Gives `None` if one may be in such a call already.
    fn pause_senders(&self, inode: InodeId, request: InHeader) -> Option<Pause> {
        if self.inspections.run(request, move || caller::system_call(request.pid)) == Some(SystemCall::Splice)
        {
            return None;
        }
        let reason = "it could send a page of a file that is shorter than the kernel believes";
        let pause = Pause::begin(own_mount::number().ok()?, Users::Holders([inode.0].into()), reason);
        let threads = pause.unstopped_threads();
        let is_harmless = |thread| {
            (!caller::is_io_uring_worker(thread)
                && caller::system_call(thread)
                    .is_some_and(|call| !matches!(call, SystemCall::Splice | SystemCall::Computing)))
                || processes::is_exiting(thread)
        };
        self.inspections
            .run(request, move || threads.into_iter().all(is_harmless).then_some(()))
            .map(|()| pause)
    }
}
