//! Open files and their bytes.

use std::cell::Cell;

use catena_client::{Aim, Handle, InodeId, OpenOptions};
use rustix::io::Result;

use super::{Adapter, ToErrno};
use crate::calls::Call;
use crate::fuse::Arguments;
use crate::fuse::abi::{self, CopyFileRangeIn, FallocateIn, InHeader, OpenIn, OpenOut, TransferIn, WriteOut};
use crate::memory::{Filled, Memory};

/// After an early reply the writer's next request wakes another thread, which costs more than a small copy.
const LEAST_EARLY_REPLY_BYTES: usize = 1 << 20;
const COPY_STEP_BYTES: u64 = 4 << 20;
/// A longer copy is answered short, so that its caller gets to see signals and to show progress.
const MOST_COPY_BYTES: u64 = 256 << 20;

/// Without `FOPEN_KEEP_CACHE`, each open also drops the pages that mappings have cached.
pub fn opened(Handle(handle): Handle) -> OpenOut {
    OpenOut { handle, open_flags: abi::FOPEN_DIRECT_IO | abi::FOPEN_PARALLEL_DIRECT_WRITES, _backing: 0 }
}

impl Adapter {
    /// Opens a file that the kernel has looked up, and so does not take for new.
    pub(super) fn open_found(&self, node: u64, header: InHeader, request: OpenIn) -> Result<OpenOut> {
        let open = self.open(InodeId(header.node), request)?;
        if request.flags & libc::O_TRUNC != 0 {
            self.note_truncating_open(header);
            self.files.note_emptied(node);
        }
        Ok(open)
    }

    pub(super) fn open(&self, inode: InodeId, request: OpenIn) -> Result<OpenOut> {
        let handle = self.client.open(inode, OpenOptions::from_flags(request.flags)).errno()?;
        if request.open_flags & abi::OPEN_KILL_SUIDGID != 0 {
            self.clear_privileges(inode, handle).inspect_err(|_| drop(self.client.release(handle)))?;
        }
        Ok(opened(handle))
    }

    pub(super) fn release(&self, inode: InodeId, handle: Handle) -> Result<()> {
        self.unprivileged.note_release(handle);
        let outcome = self.client.release(handle).errno();
        self.forget_signs(inode);
        outcome
    }

    pub(super) fn read<'memory>(
        &self,
        node: u64,
        request: TransferIn,
        call: &mut Call,
        memory: &'memory Memory,
    ) -> Result<Filled<'memory>> {
        if request.transfer_flags & abi::READ_LOCKOWNER == 0 {
            self.files.note_pages(node);
        }
        let fill =
            |buffer: &mut [u8]| self.client.read(Handle(request.handle), request.offset, buffer).errno();
        memory.read(request.size as usize, call, fill)
    }

    /// Returns `None` if it has replied already, which lets the writer go on while its bytes are copied.
    pub(super) fn write(
        &self,
        node: u64,
        header: InHeader,
        request: TransferIn,
        rest: &mut Arguments,
        reply: &dyn Fn(WriteOut),
    ) -> Result<Option<WriteOut>> {
        let unsent = Cell::new(Some(WriteOut { size: request.size, _pad: 0 }));
        let (handle, bytes) = (Handle(request.handle), rest.bytes(request.size as usize)?);
        let answer = || {
            let end = request.offset + u64::from(request.size);
            unsent.take().inspect(|_| self.files.note_write(node, end))
        };
        if request.transfer_flags & abi::WRITE_KILL_SUIDGID != 0 {
            self.clear_privileges(InodeId(header.node), handle)?;
        }
        if request.transfer_flags & abi::WRITE_CACHE != 0 {
            // A mapping never extends its file, but the kernel may not know that another host has shortened it.
            self.client.write_inside(handle, request.offset, bytes).errno()?;
        } else {
            let aim = Aim {
                offset: request.offset,
                may_append_inside: request.flags & libc::O_APPEND != 0 || self.files.has_had_twin(node),
                is_append: &|| self.is_append(header, request, bytes),
            };
            let accepted = || {
                if request.flags & libc::O_DSYNC == 0 && bytes.len() >= LEAST_EARLY_REPLY_BYTES {
                    answer().into_iter().for_each(reply);
                }
            };
            self.client.write_for_kernel(handle, aim, bytes, &accepted).errno()?;
        }
        // The kernel sends no FSYNC after a direct write, and `pwritev2` can ask for one on any handle.
        if request.flags & libc::O_DSYNC != 0 {
            self.client.fsync(handle).errno()?;
        }
        Ok(answer())
    }

    pub(super) fn fallocate(&self, header: InHeader, request: FallocateIn) -> Result<()> {
        let handle = Handle(request.handle);
        self.note_announcements_may_stop(InodeId(header.node), header.pid);
        if header.uid != 0 {
            self.clear_privileges(InodeId(header.node), handle)?;
        }
        self.client.fallocate(handle, request.offset, request.length, request.mode).errno()
    }

    /// `cp` copies this way. The kernel's own fallback would go through the page cache, in small pieces.
    pub(super) fn copy(
        &self,
        header: InHeader,
        request: CopyFileRangeIn,
        call: &mut Call,
        memory: &Memory,
    ) -> Result<WriteOut> {
        let target = self.nodes.inode(request.target_node);
        self.note_announcements_may_stop(target, header.pid);
        if header.uid != 0 {
            self.clear_privileges(target, Handle(request.target))?;
        }
        let (wanted, mut copied) = (request.length.min(MOST_COPY_BYTES), 0);
        while copied < wanted {
            let size = (wanted - copied).min(COPY_STEP_BYTES) as u32;
            let piece = TransferIn {
                handle: request.source,
                offset: request.source_offset + copied,
                size,
                transfer_flags: abi::READ_LOCKOWNER,
                ..TransferIn::default()
            };
            let step =
                self.read(header.node, piece, call, memory).and_then(|Filled { ref buffer, .. }| {
                    let write =
                        || self.client.write(Handle(request.target), request.target_offset + copied, buffer);
                    if buffer.is_empty() {
                        Ok(0)
                    } else {
                        call.interrupt.guard(write).errno().map(|()| buffer.len())
                    }
                });
            match step {
                Ok(length) if length > 0 => copied += length as u64,
                Err(errno) if copied == 0 => return Err(errno),
                _ => break,
            }
        }
        Ok(WriteOut { size: copied as u32, _pad: 0 })
    }
}
