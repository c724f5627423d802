//! Answers for the inodes that meta has deleted while the kernel still uses them: a working directory, an open FIFO, or the file of an
//! `O_PATH` descriptor. No request announces those uses, so the client does not hold such an inode.
//!
//! A path that has raced with the removal must get `ESTALE`, which makes the kernel start over. Any other call is answered from
//! the kernel's own copy of the attributes.

use std::collections::HashSet;
use std::time::SystemTime;

use catena_client::{AttributeChanges, Attributes, InodeId, Kind, NewTime};
use parking_lot::Mutex;
use rustix::fs::{StatxTimestamp, makedev};
use rustix::io::{Errno, Result};

use super::attributes::{attr_reply, join_time};
use super::{Adapter, ToErrno};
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
        let found = self.attributes_of_deleted(node, header)?;
        if found.kind == Kind::Directory {
            self.deleted_directories.0.lock().insert(node);
        } else if !self.is_on_descriptor(header) {
            return Err(Errno::STALE);
        }
        Ok(attr_reply(found))
    }

    /// Answers a `SETATTR` that gave `ESTALE`. The kernel has checked it against its copy, which is the only one left.
    /// An open regular file is held, so it gets here only if it has been lost.
    pub(super) fn change_deleted(
        &self,
        node: u64,
        header: InHeader,
        changes: AttributeChanges,
    ) -> Result<Attributes> {
        let is_deleted =
            self.client.getattr(InodeId(header.node)).errno().is_err_and(|it| it == Errno::STALE);
        if !is_deleted || !self.is_on_descriptor(header) {
            return Err(Errno::STALE);
        }
        let (found, now) = (self.attributes_of_deleted(node, header)?, SystemTime::now());
        if found.kind == Kind::File {
            return Err(Errno::STALE);
        }
        let time = |new| if let NewTime::At(time) = new { time } else { now };
        Ok(Attributes {
            permissions: changes.permissions.unwrap_or(found.permissions),
            uid: changes.uid.unwrap_or(found.uid),
            gid: changes.gid.unwrap_or(found.gid),
            accessed: changes.accessed.map_or(found.accessed, time),
            modified: changes.modified.map_or(found.modified, time),
            changed: now,
            ..found
        })
    }

    fn attributes_of_deleted(&self, node: u64, header: InHeader) -> Result<Attributes> {
        // Neither the root nor a snapshot's view is recorded.
        let is_recorded = self.nodes.all(InodeId(header.node)).contains(&node);
        is_recorded.then(|| remembered_attributes(node)).flatten().ok_or(Errno::STALE)
    }

    pub(super) fn is_on_descriptor(&self, header: InHeader) -> bool {
        self.inspections.run(header, move || caller::system_call(header.pid))
            == Some(SystemCall::OnDescriptor)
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
