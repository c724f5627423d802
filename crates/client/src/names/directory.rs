//! The calls that open and list directories.

use catena_types::InodeId;
use catena_wire::meta::Kind;

use crate::{Client, DirectoryEntry, Handle, OpenOptions, Result};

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
        self.core.handles.get(handle)?.list(offset, accept)
    }
}
