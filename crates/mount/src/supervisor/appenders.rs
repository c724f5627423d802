//! Makes appends wait while the serving process is frozen or dead.
//!
//! The supervisor is about to [inflate](super::inflater) some sizes, and an append takes its position from the size once it has
//! the inode lock. Any descriptor that can write can append. So the supervisor takes the lock of each such file first, with a
//! call that removes [`HOLD_XATTR`]. A serving process answers that call when it has lowered the size again.
//!
//! Opening a file by its path or its handle needs an answer too, so the files are reached through their users' descriptors.

use std::collections::{BTreeSet, HashSet};
use std::io;
use std::os::fd::AsRawFd;

use parking_lot::Mutex;
use rustix::fs::{Mode, OFlags, removexattr};

use crate::fuse::budgets::{Budget, Budgets, is_over_budget};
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
    // Those that exceed their budgets come last, so that they delay nobody else's files.
    let (budgets, mut large) = (Budgets::default(), Vec::new());
    for thread in processes::all().unwrap_or_default() {
        let user = processes::user_of(thread).unwrap_or_default();
        let outcome = budgets.grant(user, |budget| hold_up_in(thread, &mut inodes, mount, budget));
        large.extend(outcome.is_err_and(|error| is_over_budget(&error)).then_some(thread));
    }
    large.into_iter().for_each(|thread| _ = hold_up_in(thread, &mut inodes, mount, &Budget::unlimited()));
}

fn hold_up_in(
    thread: u32,
    inodes: &mut HashSet<u64>,
    mount: DeviceNumber,
    budget: &Budget,
) -> io::Result<()> {
    for (descriptor, inode) in processes::descriptors_on(thread, mount, budget)? {
        if processes::is_writable(thread, descriptor) && inodes.remove(&inode) {
            let link = format!("/proc/{thread}/fd/{descriptor}");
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
    Ok(())
}

fn hold(link: &str, inode: u64, mount: DeviceNumber) -> Option<()> {
    close_descriptors_except(None).ok()?;
    let file = rustix::fs::open(link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
    let own = format!("/proc/thread-self/fd/{}", file.as_raw_fd());
    // The descriptor's number may have been reused.
    processes::inode_at(&own, mount).ok()?.filter(|&found| found == inode)?;
    removexattr(&own, HOLD_XATTR).ok()
}
