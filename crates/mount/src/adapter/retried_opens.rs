//! Follows the walk of an `open` that [the kernel repeats](crate::kernel::retries), and notices where that call can end.

use catena_client::{Attributes, InodeId, Kind};
use rustix::thread::CapabilitySet;

use super::Adapter;
use crate::fuse::abi::{InHeader, opcode};
use crate::fuse::caller::{self, SystemCall};
use crate::fuse::caller_memory::CallerMemory;
use crate::kernel::nodes::Dentry;
use crate::kernel::retries::Retry;

/// A path of 4,096 bytes has no more names.
const MAX_DEPTH: usize = 2048;

impl Adapter {
    /// Call before a `CREATE` is answered with `ESTALE`.
    pub(super) fn expect_retry(&self, header: InHeader, dentry: Dentry, found: InodeId) {
        let nodes = std::iter::successors(Some(dentry.parent_node), |&node| self.nodes.parent_node(node));
        let ancestors = nodes.take(MAX_DEPTH).map(|node| self.nodes.inode(node)).collect();
        self.retries.expect(header.pid, Retry { request: header.unique, dentry, found, ancestors });
    }

    /// For a lookup that has found no such name: the file that the same call met there.
    pub(super) fn found_earlier(&self, header: InHeader, dentry: &Dentry) -> Option<Attributes> {
        let retry = self.retries.of(header.pid).filter(|retry| retry.dentry == *dentry)?;
        self.inspections.run(header, move || is_creating(header.pid)).filter(|&is_creating| is_creating)?;
        self.client.getattr(retry.found).ok()
    }

    /// Call when a request arrives. A walk consists of lookups, checks of permissions, and reads of links.
    pub(super) fn end_retry_unless_walking(&self, header: InHeader) {
        if !matches!(header.opcode, opcode::LOOKUP | opcode::GETATTR | opcode::READLINK) {
            self.retries.end(header.pid);
        }
    }

    pub(super) fn end_retry_at_refusal(&self, header: InHeader) {
        if self.retries.of(header.pid).is_some_and(|retry| retry.request != header.unique) {
            self.retries.end(header.pid);
        }
    }

    /// Call before a lookup is answered with `found`.
    pub(super) fn end_retry_after_lookup(&self, header: InHeader, dentry: &Dentry, found: &Attributes) {
        let Some(retry) = self.retries.of(header.pid) else { return };
        let goes_on = match found.kind {
            // In a sticky directory the kernel may refuse another user's file, with no further request.
            Kind::File if retry.dentry == *dentry => {
                let is_sticky = |parent: Attributes| u32::from(parent.permissions) & libc::S_ISVTX != 0;
                found.uid == header.uid || self.client.getattr(dentry.parent).is_ok_and(|it| !is_sticky(it))
            }
            _ if retry.dentry == *dentry => false,
            Kind::Directory => retry.ancestors.contains(&found.inode),
            // Any other link may lead out of this mount.
            Kind::Symlink => self.client.readlink(found.inode).is_ok_and(|target| {
                !target.starts_with(b"/") && target.split(|&byte| byte == b'/').all(|name| name != b"..")
            }),
            _ => false,
        };
        if !goes_on {
            self.retries.end(header.pid);
        }
    }

    /// Call before a `GETATTR` is answered with `found`. The kernel then checks a permission by itself.
    pub(super) fn end_retry_after_getattr(&self, header: InHeader, found: &Attributes) {
        if self.retries.of(header.pid).is_some()
            && !(found.kind == Kind::Directory && may_search(header, found))
        {
            self.retries.end(header.pid);
        }
    }
}

/// False also if the caller's rights cannot be seen.
fn may_search(header: InHeader, directory: &Attributes) -> bool {
    let Some(rights) = caller::rights(header, directory.owners()) else { return false };
    let needed = match directory {
        it if it.uid == header.uid => libc::S_IXUSR,
        it if rights.groups.contains(&it.gid) => libc::S_IXGRP,
        _ => libc::S_IXOTH,
    };
    u32::from(directory.permissions) & needed != 0
        || rights.capabilities.intersects(CapabilitySet::DAC_OVERRIDE | CapabilitySet::DAC_READ_SEARCH)
}

/// Whether the thread is in an `open` with `O_CREAT`. `openat2` has its flags in memory.
fn is_creating(thread: u32) -> Option<bool> {
    if caller::system_call(thread)? == SystemCall::Create {
        return Some(true);
    }
    let [_, _, how, ..] = caller::arguments(thread, libc::SYS_openat2)?;
    Some(CallerMemory::new(thread).array::<u64>(how, 1).ok()?[0] & libc::O_CREAT as u64 != 0)
}
