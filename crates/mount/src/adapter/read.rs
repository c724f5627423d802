//! Serves `READ`. Those that fill the kernel's pages go on to [`page_reads`](super::page_reads).

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use catena_client::{Handle, InodeId};
use rustix::io::{Errno, Result};

use super::{Adapter, Answer, ToErrno};
use crate::bypass::tally;
use crate::calls::Call;
use crate::fuse::abi::{self, InHeader, TransferIn};
use crate::fuse::caller_memory::CallerMemory;
use crate::memory::{Memory, ReadData};
use crate::split::Part;

impl Adapter {
    pub(super) fn answer_read(
        &self,
        node: u64,
        header: InHeader,
        request: TransferIn,
        call: &mut Call,
        memory: &Memory,
    ) -> Result<Answer> {
        if request.transfer_flags & abi::READ_LOCKOWNER == 0 {
            let filled = self.read(node, header, request, call, memory)?;
            return Ok(Answer::Read { filled, _listed: None });
        }
        self.sizes.follow(InodeId(header.node), Handle(request.handle))?;
        let mut listed = self.files.read_buffers.begin(header);
        let filled = self.read_part(Part { header, transfer: request }, call, memory)?;
        let bytes = request.offset..request.offset.saturating_add(filled.length() as u64);
        let find = move || CallerMemory::new(header.pid).mapped_buffer(header.node, bytes);
        let has_page = |node, offset| self.has_page(node, offset) == Some(true);
        if !listed.may_reply(|| self.inspections.run(header, find.clone()), has_page) {
            return Err(Errno::INTR);
        }
        tally::FUSE_BYTES.fetch_add(filled.length() as u64, Relaxed);
        Ok(Answer::Read { filled, _listed: Some(listed) })
    }

    /// Call with the bytes of each direct read, before any of them is sent.
    pub(super) fn show_read(&self, inode: InodeId, offset: u64, mut filled: ReadData) -> Result<ReadData> {
        let bytes = offset..offset + filled.length() as u64;
        // A raise can wait for a truncate, and that for a page read which needs this read's share of the memory.
        let mut uncharge = || filled = ReadData::uncharged(std::mem::take(&mut filled.parts));
        self.show_bytes(inode, bytes, &mut uncharge)?;
        Ok(filled)
    }

    /// Returns once a program may be shown these bytes, by any path.
    pub(super) fn show_bytes(
        &self,
        inode: InodeId,
        bytes: Range<u64>,
        before_waiting: &mut dyn FnMut(),
    ) -> Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        self.files.page_reads.await_passed_changes(inode, &bytes, &mut *before_waiting)?;
        self.sizes.show_read(inode, bytes.end, &mut *before_waiting)?;
        if self.client.may_be_ahead_of_followers(inode, bytes.end) {
            before_waiting();
            self.client.await_followers(inode, bytes.end).errno()?;
        }
        Ok(())
    }

    fn read(
        &self,
        node: u64,
        header: InHeader,
        request: TransferIn,
        call: &mut Call,
        memory: &Memory,
    ) -> Result<ReadData> {
        let (handle, length) = (Handle(request.handle), request.size as usize);
        let interrupt = call.interrupt.clone();
        let read = |read_kind| {
            let fill = || self.client.read_parts(handle, request.offset, length, read_kind).errno();
            memory.read(length, call, fill)
        };
        self.read_pages(node, header, request, interrupt, read)
    }
}
