//! Keeps `..` from leading to the old parent of a directory that another host has moved.
//!
//! The kernel resolves `..` by its own record, which is right again only after a lookup has
//! [found the directory in its new place](crate::kernel::nodes::Nodes::follow_move). But it checks the permissions of
//! both directories. So a thread that goes through `..` sends `GETATTR` for the directory and then for the parent, with no
//! lookup in between, and the second request can be refused. If the two belonged to separate calls, the kernel repeats the
//! second call, which then works. A rename from the directory to its old parent makes the same two checks, and is known by
//! its paths.

use std::collections::{HashMap, HashSet};

use catena_client::{Attributes, InodeId, Kind, VolumeId};
use parking_lot::Mutex;
use rustix::io::{Errno, Result};

use super::{Adapter, ToErrno};
use crate::fuse::abi::InHeader;
use crate::fuse::caller::{self, SystemCall};
use crate::fuse::caller_memory::CallerMemory;
use crate::kernel::nodes::Dentry;

/// Nothing tells of a thread's end, so all are forgotten at this number.
const MAX_THREADS: usize = 1 << 16;

/// What each thread has just done on its way along a path.
#[derive(Default)]
pub struct LastDirectories {
    /// The directory's node for which it has just sent `GETATTR`.
    nodes: Mutex<HashMap<u32, u64>>,
    /// The threads that have found a symbolic link through `..` since they were last refused.
    led_upwards: Mutex<HashSet<u32>>,
}

impl LastDirectories {
    /// Threads outside the mount's PID namespace look alike, and so are left out.
    pub fn note_getattr(&self, thread: u32, node: u64, found: &Attributes) {
        if found.kind == Kind::Directory && !caller::is_in_other_namespace(thread) {
            let mut threads = self.nodes.lock();
            if threads.len() >= MAX_THREADS {
                threads.clear();
            }
            threads.insert(thread, node);
        }
    }

    pub fn take(&self, thread: u32) -> Option<u64> {
        self.nodes.lock().remove(&thread)
    }
}

fn has_dot_dot(path: &[u8]) -> bool {
    path.split(|&byte| byte == b'/').any(|name| name == b"..")
}

impl Adapter {
    /// Call for whatever a lookup by `thread` has found.
    pub(super) fn note_symlink(&self, thread: u32, found: &Attributes) {
        if found.kind == Kind::Symlink
            && self.client.readlink(found.inode).map_or(true, |it| has_dot_dot(&it))
        {
            let mut threads = self.last_directories.led_upwards.lock();
            if threads.len() >= MAX_THREADS {
                threads.clear();
            }
            threads.insert(thread);
        }
    }

    /// Call before `GETATTR` is served. Fails if the caller may have reached `node` through an outdated `..`.
    pub(super) fn check_parent(&self, node: u64, header: InHeader) -> Result<()> {
        let Some(child) = self.last_directories.take(header.pid).filter(|&it| self.nodes.is_child(it, node))
        else {
            return Ok(());
        };
        let is_stale = self.has_left(child, InodeId(header.node))? && self.may_go_upwards(header);
        if is_stale { Err(Errno::STALE) } else { Ok(()) }
    }

    /// Whether the caller's system call may follow a `..`. If an earlier call found the symbolic link, the kernel's
    /// second attempt works.
    fn may_go_upwards(&self, header: InHeader) -> bool {
        let thread = header.pid;
        let has_link = self.last_directories.led_upwards.lock().remove(&thread);
        let inspect = move || {
            let is_plain = |path| CallerMemory::new(thread).path(path).is_some_and(|it| !has_dot_dot(&it));
            Some(match caller::system_call(thread)? {
                SystemCall::OnDescriptor | SystemCall::PermissionCheck { path: None, .. } => false,
                SystemCall::Rename { paths } => has_link || !paths.into_iter().all(is_plain),
                _ => true,
            })
        };
        self.inspections.run(header, inspect) != Some(false)
    }

    /// Whether the directory `node` is now in another directory than `parent`. A removed directory is in none.
    fn has_left(&self, node: u64, parent: InodeId) -> Result<bool> {
        let inode = self.nodes.inode(node);
        let find = |directory, name: &[u8]| match self.client.lookup(directory, name).errno() {
            Err(Errno::NOENT | Errno::STALE) => Ok(None),
            found => found.map(|found| Some(found.inode)),
        };
        // The name is usually cached, which `..` never is.
        let dentry = self.nodes.first_dentry(node).filter(|dentry| dentry.parent == parent);
        if VolumeId::of(inode) != VolumeId::of(parent)
            || dentry.map_or(Ok(None), |dentry| find(parent, &dentry.name))? == Some(inode)
        {
            return Ok(false);
        }
        Ok(find(inode, b"..")?.is_some_and(|found| found != parent && found != inode))
    }

    /// For a lookup that has found the directory `inode`.
    pub(super) fn follow_move(&self, header: InHeader, inode: InodeId, dentry: &Dentry) {
        let is_plain_call = move || {
            Some(
                !matches!(caller::system_call(header.pid)?, SystemCall::Rename { .. })
                    && !caller::is_io_uring_worker(header.pid),
            )
        };
        let may_be_renaming = || self.inspections.run(header, is_plain_call) != Some(true);
        self.nodes.follow_move(inode, dentry, header.pid, may_be_renaming);
    }
}
