//! Serves `COPY_FILE_RANGE`.

use catena_client::{Handle, InodeId};
use rustix::io::{Errno, Result};

use super::{AMBIGUOUS, Adapter, ToErrno};
use crate::calls::Call;
use crate::fuse::abi::{self, CopyFileRangeIn, InHeader, TransferIn, WriteOut};
use crate::fuse::caller;
use crate::kernel::file::KernelFile;
use crate::kernel::refusals::CopyId;
use crate::kernel::sizes::Shown;
use crate::memory::Memory;
use crate::split::Part;
use crate::split::callers::max_file_bytes;
use crate::split::steps::{CHUNK, StepReader, steps};

/// A longer copy is answered short, so that its caller gets to see signals and to show progress.
const MAX_COPY_BYTES: u64 = 256 << 20;

impl Adapter {
    /// `cp` copies this way. The kernel's own fallback would go through the page cache, in small pieces, and so tear chunks.
    pub(super) fn copy(
        &self,
        node: u64,
        header: InHeader,
        request: CopyFileRangeIn,
        call: &mut Call,
        memory: &Memory,
    ) -> Result<WriteOut> {
        let target = self.nodes.inode(request.target_node);
        // The kernel misses this when it has two nodes for the file.
        if target.0 == header.node && request.source_offset.abs_diff(request.target_offset) < request.length {
            return Err(Errno::INVAL);
        }
        if header.uid != 0 {
            self.client.clear_set_id_bits(target).errno()?;
        }
        self.sizes.follow(InodeId(header.node), Handle(request.source))?;
        let (wanted, mut copied) = (request.length.min(MAX_COPY_BYTES), 0);
        // The source's chunks need not begin where the target's do.
        let mut source = StepReader::new(
            request.source_offset..request.source_offset.checked_add(wanted).ok_or(Errno::FBIG)?,
        );
        for step in
            steps(request.target_offset..request.target_offset.checked_add(wanted).ok_or(Errno::FBIG)?)
        {
            let size = (step.end - step.start) as u32;
            let piece = TransferIn {
                handle: request.source,
                offset: request.source_offset + copied,
                size,
                transfer_flags: abi::READ_LOCKOWNER,
                // The source of a copy is seldom read again.
                flags: libc::O_DIRECT,
                ..TransferIn::default()
            };
            let step = self.read_step(Part { header, transfer: piece }, &mut source, call, memory).and_then(
                |filled| {
                    let buffer = &filled.joined();
                    let buffer =
                        &buffer[..self.length_to_copy(node, header, request, copied, buffer.len())?];
                    let write = || self.client.write(Handle(request.target), step.start, buffer).errno();
                    let changed = self.files.exposed_by(request.target_node, step.clone());
                    let write = || self.files.change_bytes(target, request.target_node, changed, write);
                    if buffer.is_empty() { Ok(0) } else { call.interrupt.guard(write).map(|()| buffer.len()) }
                },
            );
            match step.inspect_err(|_| self.sizes.catch_up_soon(target)) {
                Ok(length) => copied += length as u64,
                Err(errno) if copied == 0 => return Err(errno),
                Err(_) => {}
            }
            // A source that keeps growing is not followed.
            if step != Ok(size as usize) {
                break;
            }
        }
        if copied > 0 {
            let end = request.target_offset + copied;
            // The kernel discards every page that the copy has touched, so the stores to those are written back first.
            let (node, bytes) = (request.target_node, request.target_offset..end);
            self.files.change_bytes(target, node, bytes.clone(), || {
                self.expect_discard(node, request.target, header, bytes);
                Ok(())
            })?;
            self.sizes.show_written(request.target_node, Shown::Write { request: header.unique, end });
            self.sizes.change(request.target_node, |it| it.end_write(header.unique, end, false));
        }
        self.finish_inherited(Handle(request.target))?;
        Ok(WriteOut { size: copied as u32, _pad: 0 })
    }

    /// How many to copy of the `length` bytes that have been read after the first `copied`.
    ///
    /// The kernel cuts a copy to its remembered size. If a write has crossed that size since, the last chunk would have part of
    /// that write. So the copy ends before that chunk, or fails if it began there. The size has been raised for the next call.
    fn length_to_copy(
        &self,
        node: u64,
        header: InHeader,
        request: CopyFileRangeIn,
        copied: u64,
        length: usize,
    ) -> Result<usize> {
        let (source, offset) = (InodeId(header.node), request.source_offset + copied);
        let end = request.source_offset.saturating_add(request.length);
        let before_last_chunk = (end / CHUNK * CHUNK).saturating_sub(offset) as usize;
        // A chunk is fetched whole, with the first of its bytes.
        let has_fetched_last = before_last_chunk < length && (copied == 0 || offset <= end / CHUNK * CHUNK);
        let id = |file: &KernelFile| CopyId { thread: header.pid, end, epoch: file.size.epoch() };
        if !has_fetched_last
            || !self.client.may_be_inside_a_write(source, end).errno()?
            || self.files.look(node, |file| file.refusals.has_copy(id(file))) == Some(true)
            || self.inspections.run(header, move || has_callers_length(header.pid, request)) == Some(true)
        {
            return Ok(length);
        }
        self.sizes.show_read(source, end + 1, || ())?;
        self.files.change(node, |file| {
            let copy = id(file);
            if !file.size.may_miss(Shown::Size(end + 1)) {
                file.refusals.add_copy(copy);
            }
        });
        if copied == 0 && before_last_chunk == 0 { Err(AMBIGUOUS) } else { Ok(before_last_chunk) }
    }
}

/// Whether the caller asked for just this length, or its `RLIMIT_FSIZE` allows no more.
fn has_callers_length(thread: u32, request: CopyFileRangeIn) -> Option<bool> {
    let [.., length, _flags] = caller::arguments(thread, libc::SYS_copy_file_range)?;
    Some(
        length == request.length
            || max_file_bytes(thread)?.checked_sub(request.target_offset)? == request.length,
    )
}
