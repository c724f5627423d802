//! Makes the kernel adopt the owners and the mode that another host has given a directory.
//!
//! The kernel ignores a reply with attributes if it has applied another since it asked, even an older one, and then checks
//! permissions by the old mode. So before a user's `GETATTR` is answered with a new mode, a thread of the mount calls
//! `statx` on the directory. When that returns, the kernel ignores all older replies. The thread repeats the call until the
//! kernel has applied one. This needs no knowledge of the caller. If it fails, [`super::permissions`] refuses most calls.

use std::path::Path;

use catena_client::{Attributes, Kind};
use rustix::fs::{AtFlags, StatxFlags, statx};
use rustix::io::{Errno, Result};
use rustix::process::geteuid;

use super::Adapter;
use crate::fuse::abi::InHeader;
use crate::fuse::own_calls::open_node;

/// Two calls are enough, unless the mode is changed again.
const MAX_ATTEMPTS: usize = 16;

impl Adapter {
    /// Call before `GETATTR` is answered with `found`, and after that has been noted.
    pub(super) fn apply_new_mode(&self, node: u64, header: InHeader, found: &Attributes) {
        // Only root may open a file handle. Its requests, which include the thread's, do not wait.
        if found.kind == Kind::Directory
            && header.uid != 0
            && let Some(changed_at) = self.nodes.unapplied_access_change(node)
            && geteuid().is_root()
            && let Some(mount_point) = self.mover.mount_point.get().cloned()
        {
            match self.directory_waits.run_for(header.uid, move || Some(fetch_mode(&mount_point, node))) {
                // The next request tries again.
                None | Some(Err(Errno::AGAIN)) => return,
                Some(Err(errno)) => tracing::debug!("the kernel may keep a directory's old mode: {errno}"),
                Some(Ok(())) => {}
            }
            self.nodes.note_access_applied(node, changed_at);
        }
    }
}

/// Call on a thread that does nothing else. Fails with `EAGAIN` if the mode keeps changing.
fn fetch_mode(mount_point: &Path, node: u64) -> Result<()> {
    let directory = open_node(mount_point, node)?;
    let access = |flags| {
        let wanted = StatxFlags::MODE | StatxFlags::UID | StatxFlags::GID;
        statx(&directory, "", AtFlags::EMPTY_PATH | flags, wanted)
            .map(|it| (it.stx_mode, it.stx_uid, it.stx_gid))
    };
    for _ in 0..MAX_ATTEMPTS {
        // The first gives what the reply said, and the second what the kernel has.
        if access(AtFlags::STATX_FORCE_SYNC)? == access(AtFlags::STATX_DONT_SYNC)? {
            return Ok(());
        }
    }
    Err(Errno::AGAIN)
}
