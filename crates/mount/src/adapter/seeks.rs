//! Makes the kernel adopt the smaller size that another host has given a file, before `lseek` uses it.
//!
//! `lseek` to the end sends `GETATTR`, and then uses the remembered size. The kernel ignores the reply if pages have been
//! dropped, or another reply applied, since it asked, and no notification lowers that size. So a thread of the mount first
//! calls `statx` on the file, until the kernel has applied one of those replies. `statx` does not need the inode lock,
//! which the caller has.

use catena_client::Attributes;
use rustix::fs::{AtFlags, StatxFlags, statx};
use rustix::io::{Errno, Result};

use super::Adapter;
use crate::fuse::abi::InHeader;
use crate::fuse::own_calls::open_node;

/// An attempt fails only if yet another drop overtakes it.
const MAX_ATTEMPTS: usize = 256;

impl Adapter {
    /// Asks the kernel only if the file has shrunk.
    pub(super) fn remembers_more_than(&self, node: u64, found: &Attributes) -> bool {
        let has_shrunk_with_pages =
            || self.files.size_if_paged(node).is_some() && self.files.has_shrunk(node);
        (self.files.may_be_longer_than(node, found.size) || has_shrunk_with_pages())
            && self.growth.remembered_size(found.inode, node).is_some_and(|size| size > found.size)
    }

    /// The caller must hold nothing that a `GETATTR` could wait for.
    pub(super) fn apply_smaller_size(&self, node: u64, header: InHeader) {
        if let Some(Err(errno)) = self.own_stats.run_for(header.uid, move || Some(fetch_size(node))) {
            tracing::debug!("the kernel may keep a file's old size: {errno}");
        }
    }
}

/// Call on a thread that does nothing else.
fn fetch_size(node: u64) -> Result<()> {
    let file = open_node(node)?;
    let size = |flags| statx(&file, "", AtFlags::EMPTY_PATH | flags, StatxFlags::SIZE).map(|it| it.stx_size);
    let mut largest = 0;
    for _ in 0..MAX_ATTEMPTS {
        // The first gives what the reply said, and the second what the kernel has.
        largest = largest.max(size(AtFlags::STATX_FORCE_SYNC)?);
        if size(AtFlags::STATX_DONT_SYNC)? <= largest {
            return Ok(());
        }
    }
    Err(Errno::AGAIN)
}
