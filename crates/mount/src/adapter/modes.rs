//! Makes the kernel adopt the owners and the mode that another host has given a directory, or a file that is not open.
//!
//! The kernel ignores a reply with attributes if it has applied another since it asked, even an older one, and then checks
//! permissions by the old mode. So before a user's `GETATTR` is answered with a new mode, a thread of the mount calls
//! `statx` on the directory. When that returns, the kernel ignores all older replies. The thread repeats the call until the
//! kernel has applied one. This needs no knowledge of the caller. If it fails, [`super::permissions`] refuses most calls.
//!
//! A regular file would get [a new node](crate::kernel::files) instead, for which the kernel unmounts whatever is mounted
//! on the file. So its `LOOKUP` makes the same calls, unless the file is open: writes could defeat every attempt.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use catena_client::{Attributes, Kind};
use rustix::fs::{AtFlags, Statx, StatxFlags, statx};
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
        {
            match self.directory_waits.run_for(header.uid, move || Some(fetch_mode(node))) {
                // The next request tries again.
                None | Some(Err(Errno::AGAIN)) => return,
                Some(Err(errno)) => tracing::debug!("the kernel may keep a directory's old mode: {errno}"),
                Some(Ok(_)) => {}
            }
            self.nodes.note_access_applied(node, changed_at);
        }
    }

    /// Returns what `find` finds for a `LOOKUP`, once the kernel has that mode for the file's node, if it can be made to.
    pub(super) fn find_with_applied_mode(
        &self,
        header: InHeader,
        find: impl Fn() -> catena_client::Result<Attributes>,
    ) -> catena_client::Result<Attributes> {
        for _ in 0..MAX_ATTEMPTS {
            let fetched_after = Instant::now();
            let found = find()?;
            let is_wanted = || geteuid().is_root() && !self.client.is_open(found.inode);
            let apply = |node| self.apply_file_mode(node, header, &found);
            if found.kind != Kind::File
                || self.files.settle_access(&found, fetched_after, is_wanted, apply) != Some(false)
            {
                return Ok(found);
            }
        }
        find()
    }

    /// Returns whether the kernel now has the owners and the mode of `found`, or `None` if that cannot be learned.
    fn apply_file_mode(&self, node: u64, header: InHeader, found: &Attributes) -> Option<bool> {
        // A handover would leave the thread's requests waiting.
        if self.growth.is_quiescing.load(Relaxed) {
            return None;
        }
        let kept = self.own_stats.run_for(header.uid, move || fetch_mode(node).ok())?;
        let access = (kept.stx_mode & 0o777, kept.stx_uid, kept.stx_gid);
        // The mount point may be covered by another file system.
        (kept.stx_ino == found.inode.0).then_some(access == (found.permissions & 0o777, found.uid, found.gid))
    }
}

/// Returns what the kernel has. Call on a thread that does nothing else. Fails with `EAGAIN` if the mode keeps changing.
fn fetch_mode(node: u64) -> Result<Statx> {
    let opened = open_node(node)?;
    let wanted = StatxFlags::MODE | StatxFlags::UID | StatxFlags::GID | StatxFlags::INO;
    let status = |flags| statx(&opened, "", AtFlags::EMPTY_PATH | flags, wanted);
    let access = |it: &Statx| (it.stx_mode, it.stx_uid, it.stx_gid);
    for _ in 0..MAX_ATTEMPTS {
        let (replied, kept) = (status(AtFlags::STATX_FORCE_SYNC)?, status(AtFlags::STATX_DONT_SYNC)?);
        if access(&replied) == access(&kept) {
            return Ok(kept);
        }
    }
    Err(Errno::AGAIN)
}
