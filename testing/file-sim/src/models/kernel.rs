//! The size that a host's kernel remembers for a file, and the least that a mount does to keep it large enough.

use catena_client::{Client, Handle, InodeId, Result};

use crate::hosts;

/// What a mount tells its kernel when it cannot learn a file's size.
const INFLATED: u64 = 1 << 62;

/// One file on one host.
#[derive(Clone, Copy)]
pub struct KernelFile {
    pub host: usize,
    pub inode: InodeId,
}

pub fn follow_sizes(host: usize, client: &Client) {
    client.on_new_size(move |inode, notice| {
        let client = hosts::with(host, |host| host.client.clone());
        let size = client.and_then(|client| match (notice.buffered_size)() {
            Some(size) => client.published_attributes(inode).ok().map(|it| it.size.max(size)),
            None => client.size(inode).ok(),
        });
        KernelFile { host, inode }.raise(size.unwrap_or(INFLATED));
    });
}

impl KernelFile {
    pub fn size(self) -> u64 {
        hosts::with(self.host, |host| host.sizes.get(&self.inode).copied().unwrap_or(0))
    }

    pub fn raise(self, size: u64) {
        let size = size.max(self.size());
        hosts::with(self.host, |host| host.sizes.insert(self.inode, size));
    }

    pub fn open(self, client: &Client, handle: Handle) -> Result<()> {
        client.follow_size(handle)?;
        client.size(self.inode).map(|size| self.raise(size))
    }

    /// Returns the size, once a program may be shown it.
    pub fn stat(self, client: &Client) -> Result<u64> {
        let size = client.size(self.inode)?;
        self.raise(size);
        client.await_followers(self.inode, size).map(|()| size)
    }
}
