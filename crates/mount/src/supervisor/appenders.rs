//! Makes appends wait while the serving process is frozen or dead.
//!
//! The supervisor will [inflate](crate::fuse::followed_nodes) the sizes of the files that are open for reading, and an append
//! takes its position from that size once it has the inode lock. So the supervisor takes the lock first, with a call that
//! removes [`HOLD_XATTR`]. The serving process answers that call when it has lowered the size again.
//!
//! Opening a file by its path or its handle needs an answer too, so the files are reached through their users' descriptors.

use std::collections::HashSet;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, removexattr, statx};

use super::guard::entries;
use crate::fuse::followed_nodes::{FollowedNodes, HOLD_XATTR, MAX_SILENCE};
use crate::fuse::own_calls::close_descriptors_except;
use crate::fuse::{DeviceNumber, with_deadline};

/// Short, because files are still being opened while a successor is behind.
pub const SEARCH_INTERVAL: Duration = Duration::from_millis(100);

/// The inodes whose locks a thread has, or waits for. Such a thread can outlast several serving processes.
static HELD: Mutex<Vec<u64>> = Mutex::new(Vec::new());

pub fn hold_if_silent(nodes: &FollowedNodes, mount: DeviceNumber) {
    if nodes.silence() < MAX_SILENCE {
        return;
    }
    let mut wanted = HashSet::<u64>::from_iter(nodes.listed());
    HELD.lock().iter().for_each(|inode| _ = wanted.remove(inode));
    let processes = entries(Path::new("/proc")).take(if wanted.is_empty() { 0 } else { usize::MAX });
    for link in processes.flat_map(|process| entries(&process.join("fd"))) {
        if link.symlink_metadata().is_ok_and(|it| it.mode() & libc::S_IWUSR != 0)
            && let Some(inode) = inode_in(mount, &link)
            && wanted.contains(&inode)
            && has_o_append(&link) == Some(true)
        {
            wanted.remove(&inode);
            let run = move || {
                let _ = hold(&link, mount);
                HELD.lock().retain(|&it| it != inode);
            };
            let held = &mut *HELD.lock();
            held.extend(std::thread::Builder::new().name("hold-appends".into()).spawn(run).map(|_| inode));
        }
    }
}

/// Sends no request.
fn inode_in(mount: DeviceNumber, link: &Path) -> Option<u64> {
    let found = statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
    (DeviceNumber(found.stx_dev_major, found.stx_dev_minor) == mount).then_some(found.stx_ino)
}

fn has_o_append(link: &Path) -> Option<bool> {
    let about = link.parent()?.with_file_name("fdinfo").join(link.file_name()?);
    let text = with_deadline(|| std::fs::read_to_string(about))?.ok()?;
    let flags = text.lines().find_map(|line| line.strip_prefix("flags:"))?;
    Some(i32::from_str_radix(flags.trim(), 8).ok()? & libc::O_APPEND != 0)
}

fn hold(link: &Path, mount: DeviceNumber) -> Option<()> {
    close_descriptors_except(None).ok()?;
    let file = rustix::fs::open(link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
    let own = PathBuf::from(format!("/proc/thread-self/fd/{}", file.as_raw_fd()));
    // The descriptor's number may have been reused.
    inode_in(mount, &own).and_then(|_| removexattr(&own, HOLD_XATTR).ok())
}
