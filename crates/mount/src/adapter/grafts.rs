//! Keeps a volume that is down from blocking the directory that it is grafted in.
//!
//! The kernel may hold that directory's lock during a lookup of the graft, and the reply must carry attributes that only the
//! grafted volume knows. If the volume does not answer promptly, the reply carries *provisional* ones. They expire at once,
//! so the kernel sends `GETATTR` before it shows them or checks a permission. That request waits, and holds no lock.
//!
//! Only `chmod`, `chown` and `utimensat` use the kernel's owners as they are. The mount [repeats their check](super::owners), so
//! provisional owners grant nothing. To keep them from refusing anything, the first caller is made the owner, and later
//! lookups for these calls wait. Those only revalidate a name, which takes no lock.

use std::time::{Duration, UNIX_EPOCH};

use catena_client::{Attributes, InodeId, Kind, Result};

use super::Adapter;
use super::deleted::remembered_attributes;
use crate::fuse::abi::InHeader;
use crate::fuse::caller;

/// A shorter wait would only cost a busy volume's root a [correction](super::permissions).
const MAX_WAIT_FOR_ROOT: Duration = Duration::from_millis(250);

impl Adapter {
    /// The attributes with which to answer a lookup that has led to the `root` of another volume.
    pub(super) fn attributes_of_graft(&self, header: InHeader, root: InodeId) -> Result<Attributes> {
        if let Some(found) = self.client.getattr_within(root, MAX_WAIT_FOR_ROOT)? {
            return Ok(found);
        }
        let mut nodes = self.nodes.all(root).into_iter().rev().filter(|&node| self.device.has_node(node));
        let Some(remembered) = nodes.find_map(remembered_attributes) else {
            return Ok(closed_directory(root, header));
        };
        let may_change = move || caller::may_change_attributes(header.pid);
        if self.inspections.run(header, may_change) != Some(false) {
            return self.client.getattr(root);
        }
        Ok(Attributes { links: 2, ..remembered })
    }
}

fn closed_directory(inode: InodeId, InHeader { uid, gid, .. }: InHeader) -> Attributes {
    Attributes {
        inode,
        kind: Kind::Directory,
        permissions: 0,
        links: 2,
        uid,
        gid,
        device: 0,
        size: 0,
        allocated_bytes: 0,
        accessed: UNIX_EPOCH,
        modified: UNIX_EPOCH,
        changed: UNIX_EPOCH,
    }
}
