//! Answers for the inodes that meta has deleted while the kernel still uses them: a working directory, an open FIFO, or the file of an
//! `O_PATH` descriptor. No request announces those uses, so the client does not hold such an inode.
//!
//! A path that has raced with the removal must get `ESTALE`, which makes the kernel start over. Any other call is answered from
//! the kernel's own copy of the attributes.

use std::collections::HashSet;

use catena_client::{Attributes, InodeId, Kind};
use parking_lot::Mutex;
use rustix::fs::{StatxTimestamp, makedev};
use rustix::io::{Errno, Result};

use super::Adapter;
use super::attributes::{attr_reply, join_time};
use crate::fuse::abi::InHeader;
use crate::fuse::caller::{self, SystemCall};
use crate::fuse::own_calls::remembered_status;

/// The nodes of the deleted directories that are known to be in use.
#[derive(Default)]
pub struct DeletedDirectories(Mutex<HashSet<u64>>);

impl DeletedDirectories {
    /// For the error of any request on `node`. A deleted directory has no names, and takes none.
    pub fn translate(&self, node: u64, errno: Errno) -> Errno {
        if errno == Errno::STALE && self.0.lock().contains(&node) { Errno::NOENT } else { errno }
    }

    pub fn forget(&self, node: u64) {
        self.0.lock().remove(&node);
    }
}

impl Adapter {
    /// Answers a `GETATTR` for which meta has no inode.
    pub(super) fn getattr_of_deleted(&self, node: u64, header: InHeader) -> Result<Vec<u8>> {
        // Neither the root nor a snapshot's view is recorded.
        let is_recorded = self.nodes.all(InodeId(header.node)).contains(&node);
        let found = is_recorded.then(|| remembered_attributes(node)).flatten().ok_or(Errno::STALE)?;
        if found.kind == Kind::Directory {
            self.deleted_directories.0.lock().insert(node);
        } else if self.inspections.run(header, move || caller::system_call(header.pid))
            != Some(SystemCall::OnDescriptor)
        {
            return Err(Errno::STALE);
        }
        Ok(attr_reply(found))
    }
}

/// What the kernel has for the node, with no links.
pub(super) fn remembered_attributes(node: u64) -> Option<Attributes> {
    let status = remembered_status(node).ok()?;
    let time = |time: StatxTimestamp| join_time(time.tv_sec, time.tv_nsec);
    Some(Attributes {
        inode: InodeId(status.stx_ino),
        kind: Kind::of_mode(status.stx_mode.into())?,
        permissions: status.stx_mode & 0o7777,
        links: 0,
        uid: status.stx_uid,
        gid: status.stx_gid,
        device: makedev(status.stx_rdev_major, status.stx_rdev_minor) as u32,
        size: status.stx_size,
        allocated_bytes: 0,
        accessed: time(status.stx_atime)?,
        modified: time(status.stx_mtime)?,
        changed: time(status.stx_ctime)?,
    })
}
