//! A kernel's page cache, for mappings that are only read. Each file is one page, which stays until the client drops it.
//!
//! As in a mount, the host's own changes drop it too, and so does the supervisor when the serving process stops.

use std::collections::BTreeMap;

use catena_client::{Client, Handle, InodeId, ReadKind, Result};

use crate::hosts;

#[derive(Default)]
pub struct Pages {
    cached: BTreeMap<InodeId, Vec<u8>>,
    changes_begun: u64,
    changes_ended: u64,
}

impl Pages {
    pub fn drop(&mut self, inode: InodeId) {
        self.cached.remove(&inode);
    }

    pub fn drop_all(&mut self) {
        self.cached.clear();
    }
}

fn with<T>(host: usize, access: impl FnOnce(&mut Pages) -> T) -> T {
    hosts::with(host, |host| access(&mut host.pages))
}

pub fn changing<T>(host: usize, inode: InodeId, change: impl FnOnce() -> T) -> T {
    with(host, |pages| {
        pages.changes_begun += 1;
        pages.drop(inode);
    });
    let outcome = change();
    with(host, |pages| pages.changes_ended += 1);
    outcome
}

pub fn load(
    host: usize,
    client: &Client,
    (inode, handle): (InodeId, Handle),
    offset: u64,
    length: usize,
) -> Result<Vec<u8>> {
    if let Some(page) = with(host, |pages| pages.cached.get(&inode).cloned()) {
        return Ok(page);
    }
    let (mut lease, changes_ended) = (client.page_lease(handle)?, with(host, |pages| pages.changes_ended));
    loop {
        lease.acquire()?;
        let page = client.read_parts(handle, offset, length, ReadKind::PageCache)?.concat();
        if lease.holds() {
            with(host, |pages| {
                pages.cached.extend((pages.changes_begun == changes_ended).then(|| (inode, page.clone())))
            });
            return Ok(page);
        }
    }
}
