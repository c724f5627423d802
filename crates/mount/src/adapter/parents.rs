//! Keeps `..` from leading to the old parent of a directory that another host has moved, if the kernel's record
//! [could not be corrected](super::moves).
//!
//! The kernel resolves `..` by its own record, which is right again only after a lookup has
//! [found the directory in its new place](crate::kernel::nodes::Nodes::follow_move). But it checks the permissions of
//! both directories. So a thread that goes through `..` sends `GETATTR` for the directory and then for the parent, with no
//! lookup in between, and the second request can be refused. If the two belonged to separate calls, the kernel repeats the
//! second call, which then works. A rename from the directory to its old parent makes the same two checks, and is known by
//! its paths.

use std::collections::{HashMap, HashSet};

use catena_client::{Attributes, InodeId, Kind};
use parking_lot::Mutex;
use rustix::io::{Errno, Result};

use super::Adapter;
use crate::fuse::abi::InHeader;
use crate::fuse::caller::{self, SystemCall};
use crate::fuse::caller_memory::CallerMemory;

/// Nothing tells of a thread's end, so all are forgotten at this number.
const MAX_THREADS: usize = 1 << 16;

/// What each thread has just done on its way along a path.
#[derive(Default)]
pub struct LastDirectories {
    /// The directory's node for which it has just sent `GETATTR`, and the parent if that request has checked it.
    nodes: Mutex<HashMap<u32, (u64, Option<InodeId>)>>,
    /// The threads that have found a symbolic link through `..` since they were last refused.
    led_upwards: Mutex<HashSet<u32>>,
}

impl LastDirectories {
    pub fn note_getattr(&self, thread: u32, node: u64, found: &Attributes, parent: Option<InodeId>) {
        if found.kind == Kind::Directory {
            let mut threads = self.nodes.lock();
            if threads.len() >= MAX_THREADS {
                threads.clear();
            }
            threads.insert(thread, (node, parent));
        }
    }

    pub fn take(&self, thread: u32) -> Option<(u64, Option<InodeId>)> {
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
        let Some((child, checked_parent)) = self.last_directories.take(header.pid) else { return Ok(()) };
        // A parent that was right earlier in the call is a right answer, however often the directory has moved since.
        let is_stale = checked_parent != Some(InodeId(header.node))
            && self.nodes.parent_node(child) == Some(node)
            && self.has_left(child)?
            && self.may_go_upwards(header);
        if !is_stale {
            return Ok(());
        }
        self.nodes.note_place_checked(child, None);
        Err(Errno::STALE)
    }

    /// Whether the caller's system call may follow a `..`. If an earlier call found the symbolic link, the kernel's
    /// second attempt works.
    fn may_go_upwards(&self, header: InHeader) -> bool {
        let thread = header.pid;
        let has_link = self.last_directories.led_upwards.lock().remove(&thread);
        let inspect = move || {
            let is_plain = |path| CallerMemory::new(thread).path(path).is_some_and(|it| !has_dot_dot(&it));
            Some(match caller::system_call(thread)? {
                SystemCall::OnDescriptor => false,
                SystemCall::Rename { paths } => has_link || !paths.into_iter().all(is_plain),
                _ => true,
            })
        };
        self.inspections.run(header, inspect) != Some(false)
    }

    pub(super) fn may_be_renaming(&self, header: InHeader) -> bool {
        let is_plain_call = move || {
            Some(
                !matches!(caller::system_call(header.pid)?, SystemCall::Rename { .. })
                    && !caller::is_io_uring_worker(header.pid),
            )
        };
        self.inspections.run(header, is_plain_call) != Some(true)
    }
}
