//! Makes the kernel adopt the owners and the mode that another host has given a directory.
//!
//! The kernel ignores a reply with attributes if it has applied another since it asked, even an older one, and then checks
//! permissions by the old mode. So before a user's `GETATTR` is answered with a new mode, a thread of the mount calls
//! `statx` on the directory. When that returns, the kernel ignores all older replies. The thread repeats the call until the
//! kernel has applied one. This needs no knowledge of the caller. If it fails, [`super::permissions`] refuses most calls.

use std::os::fd::{FromRawFd, OwnedFd};
use std::path::Path;

use catena_client::{Attributes, Kind};
use rustix::fs::{AtFlags, StatxFlags, statx};
use rustix::io::{Errno, Result};
use rustix::process::{chdir, geteuid};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::Adapter;
use crate::fuse::abi::InHeader;

/// Two calls are enough, unless the mode is changed again.
const MAX_ATTEMPTS: usize = 16;
/// The type of FUSE's file handles, from `linux/exportfs.h`.
const FILEID_INO64_GEN: u32 = 0x81;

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
    // A killed thread still waits for a request that has been read. If it kept `/dev/fuse` open, the mount would hang
    // instead of ending when both of its processes are killed.
    // SAFETY: this thread gets a table of descriptors of its own, and uses only those that it opens from here on.
    check(unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE) })?;
    // SAFETY: only the working directory is unshared.
    unsafe { unshare_unsafe(UnshareFlags::FS) }?;
    chdir(mount_point)?;
    let opened = open_node(node);
    chdir("/")?;
    let directory = opened?;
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

/// Opens a directory of the mount that holds the working directory. Unlike a path, a file handle needs no lock that a caller
/// may hold, and reaches a node that has lost its name.
fn open_node(node: u64) -> Result<OwnedFd> {
    // A `struct file_handle`: the length and the type, and then the node and its generation.
    let mut handle = [12, FILEID_INO64_GEN, (node >> 32) as u32, node as u32, 0];
    let flags = libc::O_PATH | libc::O_DIRECTORY | libc::O_CLOEXEC;
    // SAFETY: the kernel reads no more of `handle` than its length says.
    let opened =
        unsafe { libc::syscall(libc::SYS_open_by_handle_at, libc::AT_FDCWD, handle.as_mut_ptr(), flags) };
    // SAFETY: the descriptor is new.
    check(opened).map(|descriptor| unsafe { OwnedFd::from_raw_fd(descriptor as i32) })
}

fn check(result: libc::c_long) -> Result<libc::c_long> {
    match result {
        -1 => Err(Errno::from_io_error(&std::io::Error::last_os_error()).unwrap_or(Errno::IO)),
        _ => Ok(result),
    }
}
