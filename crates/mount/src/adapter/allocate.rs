//! Serves `FALLOCATE`.

use catena_client::{Handle, InodeId};
use rustix::io::{Errno, Result};

use super::sizes::{Zeroing, is_inside_a_page};
use super::{Adapter, ToErrno};
use crate::fuse::abi::{FallocateIn, InHeader};

impl Adapter {
    pub(super) fn fallocate(&self, node: u64, header: InHeader, request: FallocateIn) -> Result<Zeroing> {
        let handle = Handle(request.handle);
        if header.uid != 0 {
            self.client.clear_set_id_bits(InodeId(header.node)).errno()?;
        }
        let FallocateIn { offset, length, mode, .. } = request;
        let allocate = |keeper| {
            let outcome = self.client.fallocate_and_keep(handle, offset, length, mode, keeper).errno();
            outcome.inspect_err(|_| self.sizes.catch_up_soon(InodeId(header.node)))
        };
        let (lock, end, mut keeper) =
            (self.sizes.held_by(node, header)?, offset.saturating_add(length), None);
        let extends = mode & libc::FALLOC_FL_KEEP_SIZE == 0;
        if request.mode & !libc::FALLOC_FL_KEEP_SIZE == 0 {
            let exposed = self.files.exposed_by(node, if extends { end..end } else { 0..0 });
            self.files.change_bytes(InodeId(header.node), node, exposed, || allocate(None))?;
        } else {
            let zeroed = offset..end;
            // The kernel ignores sizes during a call that may extend the file.
            if !extends {
                self.sizes.lower_before_punch(&lock)?;
            } else if self.sizes.would_block_last_page(&lock, &zeroed, end)? {
                return Err(Errno::INTR);
            }
            if lock.needs_keeper(is_inside_a_page(offset) || is_inside_a_page(end)) {
                keeper = Some(self.client.lease_keeper(InodeId(header.node)).errno()?);
            }
            let (inode, exposed) = (InodeId(header.node), self.files.exposed_by(node, zeroed.clone()));
            let expect_discard = |()| self.expect_discard(node, request.handle, header, zeroed.clone());
            self.files
                .change_bytes(inode, node, exposed, || allocate(keeper.as_mut()).map(expect_discard))?;
            self.kept_pages.note_punch(InodeId(header.node), zeroed);
            if keeper.is_some() {
                // A page read that needed a raise later would wait for the kernel, which waits for that page.
                let published = || Ok(self.client.published_attributes(inode)?.size);
                self.sizes.raise(node, true, &published).map_err(|_| Errno::IO)?;
            }
            self.sizes.show_zeroed(inode).map_err(|_| Errno::IO)?;
            if !extends {
                self.sizes.lower_after_punch(&lock, keeper.is_some()).map_err(|_| Errno::IO)?;
            }
        }
        if extends {
            // If the answer raised the size, the kernel would zero the last page from its old size on.
            self.sizes.raise(node, true, &|| Ok(end)).map_err(|_| Errno::IO)?;
        }
        if mode & !libc::FALLOC_FL_KEEP_SIZE != 0 {
            // The range has been zeroed, so the error must not say that nothing has changed.
            if extends && self.sizes.would_block_last_page(&lock, &(offset..end), 0) != Ok(false) {
                return Err(Errno::IO);
            }
            lock.punch();
        }
        Ok(lock.zeroing(keeper))
    }
}
