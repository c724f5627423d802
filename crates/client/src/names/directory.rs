//! The calls that open and list directories.

use catena_types::InodeId;
use catena_wire::meta::Kind;

use crate::{Client, DirectoryEntry, Handle, OpenOptions, Result};

/// A program that lists a directory is likely to use much of it.
const MISSES_PER_LISTING: usize = 3;

impl Client {
    /// Close the handle with [`Client::release`].
    pub fn opendir(&self, inode: InodeId) -> Result<Handle> {
        self.core.open(self.core.inode(inode)?, Kind::Directory, OpenOptions::default())
    }

    /// Passes the entries after `offset` to `accept`, until it returns false. Offset zero starts a new listing.
    pub fn readdir(
        &self,
        handle: Handle,
        offset: u64,
        accept: impl FnMut(DirectoryEntry<'_>) -> bool,
    ) -> Result<()> {
        let directory = self.core.handles.get(handle)?;
        if directory.list(offset, accept)? && offset == 0 && !directory.inode.state.lock().is_immutable {
            self.core.count_misses(&directory.inode, MISSES_PER_LISTING);
        }
        Ok(())
    }
}
