//! Opens and releases files.

use std::sync::atomic::Ordering::SeqCst;

use catena_client::{Handle, InodeId, OpenOptions};
use rustix::io::Result;

use super::sizes::must_follow;
use super::{Adapter, ToErrno};
use crate::fuse::abi::{self, InHeader, OpenIn, OpenOut};
use crate::kernel::kept_pages::Check;

/// The kernel adds this to the flags of the `open` in `execve`. That file stays open for as long as the program runs.
const FMODE_EXEC: i32 = 0x20;

/// Without `FOPEN_KEEP_CACHE`, the kernel drops the file's pages before the `open` returns.
///
/// `FOPEN_PARALLEL_DIRECT_WRITES` is left out on purpose. With it, `mmap` waits for the writes in progress while it holds
/// the lock that they need to pin their buffers.
pub fn opened(Handle(handle): Handle) -> OpenOut {
    OpenOut { handle, open_flags: abi::FOPEN_DIRECT_IO, _backing: 0 }
}

impl Adapter {
    /// Serves `OPEN`, which the kernel sends for an existing file after a lookup and a permission check.
    pub(super) fn open_found(&self, node: u64, header: InHeader, request: OpenIn) -> Result<OpenOut> {
        let inode = InodeId(header.node);
        let open = self.open(inode, header, request)?;
        let handle = Handle(open.handle);
        let follows = must_follow(header.pid, request.flags);
        self.list_if_readable(node, handle, request.flags)
            .inspect_err(|_| drop(self.client.release(handle)))?;
        let follow = |()| if follows { self.sizes.follow(inode, handle) } else { Ok(()) };
        // `sync FILE` opens the file with `O_NONBLOCK`, and must be able to clear its loss.
        let is_to_read = request.flags & (libc::O_ACCMODE | libc::O_NONBLOCK) == libc::O_RDONLY;
        let check = |()| if is_to_read { self.client.check_readable(handle).errno() } else { Ok(()) };
        let admitted = self.sizes.admit_open(node).and_then(follow).and_then(check);
        admitted.inspect_err(|_| _ = self.release(node, handle))?;
        self.windows.prepare_open(Some(node));
        self.note_mapped(node);
        self.note_opened(node, header, handle, request.flags);
        Ok(open)
    }

    /// Has the supervisor inflate the size if this process cannot.
    pub(super) fn list_if_readable(&self, node: u64, handle: Handle, flags: i32) -> Result<()> {
        let is_readable = matches!(flags & libc::O_ACCMODE, libc::O_RDONLY | libc::O_RDWR);
        if is_readable { self.files.list(node, handle) } else { Ok(()) }
    }

    fn open(&self, inode: InodeId, header: InHeader, request: OpenIn) -> Result<OpenOut> {
        let handle = match request.flags & FMODE_EXEC {
            0 => self.client.open(inode, self.open_options(header, request.flags)).errno()?,
            _ => self.client.open_to_execute(inode, Some(header.unique)).errno()?,
        };
        if request.open_flags & abi::OPEN_KILL_SUIDGID != 0 {
            self.client
                .clear_set_id_bits(inode)
                .errno()
                .inspect_err(|_| drop(self.client.release(handle)))?;
        }
        let mut open = opened(handle);
        if self.client.is_immutable(inode) {
            open.open_flags =
                self.view_open_flags(inode).inspect_err(|_| drop(self.client.release(handle)))?;
        } else if self.client.has_current_pages(inode) {
            open.open_flags |= abi::FOPEN_KEEP_CACHE;
        }
        Ok(open)
    }

    pub(super) fn open_options(&self, header: InHeader, flags: i32) -> OpenOptions {
        let options = OpenOptions::from_flags(if self.buffers_writes.load(SeqCst) {
            flags
        } else {
            flags | libc::O_DSYNC
        });
        // A reader's leftover handle is in nobody's way, so it needs no record.
        OpenOptions { request: options.write.then_some(header.unique), ..options }
    }

    pub(super) fn release(&self, node: u64, handle: Handle) -> Result<()> {
        let outcome = self.client.release_as(handle, || _ = self.writes_in_flight.await_orphans()).errno();
        let inode = self.nodes.inode(node);
        self.files.unlist(node, handle);
        let is_last = !self.client.is_open(inode);
        self.files.change(node, |file| file.least_sizes.release(handle.0, is_last));
        self.files.end_creation(node);
        if !self.client.is_open_for_writing(inode) {
            self.check_kept_pages(Check::ClosedFile(inode));
        }
        self.baselines.free_unless(inode, || self.client.is_open_for_writing(inode));
        self.mapped.remove_unless(&self.nodes.all(inode), || self.client.is_open(inode));
        outcome
    }
}
