//! Makes appends wait while the serving process is frozen or dead.
//!
//! The supervisor is about to [inflate](super::inflater) some sizes, and an append takes its position from the size once it has
//! the inode lock. Any descriptor that can write can append. So the supervisor takes the lock of each such file first, with a
//! call that removes [`HOLD_XATTR`]. A serving process answers that call when it has lowered the size again.
//!
//! Opening a file by its path or its handle needs an answer too, so the files are reached through their users' descriptors.

use std::collections::{BTreeSet, HashSet};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, removexattr, statx};

use crate::fuse::own_calls::close_descriptors_except;
use crate::fuse::{DeviceNumber, processes};
use crate::workers::MAX_THREADS;

/// No file has this extended attribute. The kernel checks a trusted name's permissions without a request.
pub const HOLD_XATTR: &str = "trusted.catena.hold-appends";
/// Each lock takes one of the threads that serve requests.
const MAX_LOCKS: usize = MAX_THREADS / 4;

/// The inodes whose locks a thread has, or waits for. Such a thread can outlast several serving processes.
static HELD: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());

/// Takes the lock of each of these `inodes` that some process has open for writing.
pub fn hold_up(mut inodes: HashSet<u64>, mount: DeviceNumber) {
    HELD.lock().iter().for_each(|inode| _ = inodes.remove(inode));
    if inodes.is_empty() {
        return;
    }
    let descriptors =
        |thread| std::fs::read_dir(format!("/proc/{thread}/fd")).into_iter().flatten().flatten();
    for link in processes::all().unwrap_or_default().into_iter().flat_map(descriptors).map(|it| it.path()) {
        if link.symlink_metadata().is_ok_and(|it| it.mode() & libc::S_IWUSR != 0)
            && let Some(inode) = inode_in(mount, &link)
            && inodes.remove(&inode)
        {
            let run = move || {
                hold(&link, inode, mount);
                HELD.lock().remove(&inode);
            };
            let held = &mut *HELD.lock();
            // The next search tries again.
            if held.len() < MAX_LOCKS && std::thread::Builder::new().name("hold".into()).spawn(run).is_ok() {
                held.insert(inode);
            }
        }
    }
}

/// Sends no request.
fn inode_in(mount: DeviceNumber, link: &Path) -> Option<u64> {
    let found = statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::empty()).ok()?;
    (DeviceNumber(found.stx_dev_major, found.stx_dev_minor) == mount).then_some(found.stx_ino)
}

fn hold(link: &Path, inode: u64, mount: DeviceNumber) -> Option<()> {
    close_descriptors_except(None).ok()?;
    let file = rustix::fs::open(link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
    let own = PathBuf::from(format!("/proc/thread-self/fd/{}", file.as_raw_fd()));
    // The descriptor's number may have been reused.
    inode_in(mount, &own).filter(|&found| found == inode).and_then(|_| removexattr(&own, HOLD_XATTR).ok())
}
