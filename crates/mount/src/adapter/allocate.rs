//! Serves `FALLOCATE`.

use catena_client::{Handle, InodeId, LeaseKeeper};
use rustix::io::Result;

use super::zeroing::is_inside_a_page;
use super::{Adapter, ToErrno};
use crate::fuse::abi::{FallocateIn, InHeader};

impl Adapter {
    pub(super) fn fallocate(
        &self,
        node: u64,
        header: InHeader,
        request: FallocateIn,
    ) -> Result<Option<LeaseKeeper>> {
        let handle = Handle(request.handle);
        if header.uid != 0 {
            self.client.clear_set_id_bits(InodeId(header.node)).errno()?;
        }
        let FallocateIn { offset, length, mode, .. } = request;
        let allocate = |keeper| self.client.fallocate_and_keep(handle, offset, length, mode, keeper).errno();
        let mut keeper = None;
        if request.mode & !libc::FALLOC_FL_KEEP_SIZE == 0 {
            allocate(None)?;
        } else {
            let zeroed = request.offset..request.offset.saturating_add(request.length);
            if is_inside_a_page(zeroed.start) || is_inside_a_page(zeroed.end) {
                keeper = Some(self.client.lease_keeper(InodeId(header.node)).errno()?);
            }
            self.files.change_bytes(InodeId(header.node), node, zeroed.clone(), || {
                // The range can have more pages than are dropped in the time that a write is given.
                self.files.drop_pages(InodeId(header.node));
                allocate(keeper.as_mut())
            })?;
            // The kernel is about to zero parts of pages by itself, which their baselines would not show.
            self.files.drop_pages(InodeId(header.node));
            self.kept_pages.note_punch(InodeId(header.node), zeroed);
        }
        if request.mode & libc::FALLOC_FL_KEEP_SIZE == 0 {
            let inode = InodeId(header.node);
            self.files.grow(inode, node, request.offset.saturating_add(request.length));
            self.growth.raise_aliases(inode, node, || self.client.published_attributes(inode));
        }
        Ok(keeper)
    }
}
