//! System calls that the mount makes on its own files, for effects that no message to the kernel has.

use std::collections::HashMap;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use rustix::fs::{AtFlags, Statx, StatxFlags, statx};
use rustix::io::{Errno, Result};
use rustix::process::{chdir, fchdir};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::own_mount::open_root;
use super::with_deadline;

/// The type of FUSE's file handles, from `linux/exportfs.h`.
const FILEID_INO64_GEN: u32 = 0x81;
/// No file has this attribute. The kernel asks nothing else before it sends the removal of a trusted one.
pub const LOCK_XATTR: &[u8] = b"trusted.catena.inode-lock";
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Opens a node with `O_PATH`. Unlike a path, a file handle needs no lock that a caller may hold, and reaches a node that
/// has lost its name. Call on a thread that does nothing else.
pub fn open_node(node: u64) -> Result<OwnedFd> {
    close_descriptors_except(None)?;
    open_by_handle(node, libc::O_PATH)
}

/// The size that the kernel remembers for a node at this moment.
pub fn remembered_size(node: u64) -> Option<u64> {
    remembered_status(node).map(|status| status.stx_size)
}

/// As [`remembered_size`], for all attributes.
pub fn remembered_status(node: u64) -> Option<Statx> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let look = move || statx(open_node(node)?, "", flags, StatxFlags::BASIC_STATS);
    with_deadline(look)?.ok()
}

/// Gives this thread a table of descriptors of its own. It must use only `kept`, and those that it opens from here on.
///
/// A killed thread still waits for a request that has been read. If it kept `/dev/fuse` open, the mount would hang instead
/// of ending when both of its processes are killed.
pub fn close_descriptors_except(kept: Option<RawFd>) -> Result<()> {
    let close = |first: i32, last: i32| {
        // SAFETY: no other thread's descriptor is closed.
        check(unsafe { libc::syscall(libc::SYS_close_range, first, last, libc::CLOSE_RANGE_UNSHARE) })
            .map(drop)
    };
    close(kept.map_or(3, |kept| kept + 1), i32::MAX)?;
    kept.filter(|&kept| kept > 3).map_or(Ok(()), |kept| close(3, kept - 1))
}

/// Call after [`close_descriptors_except`].
pub fn open_by_handle(node: u64, flags: i32) -> Result<OwnedFd> {
    // SAFETY: only the working directory is unshared.
    unsafe { unshare_unsafe(UnshareFlags::FS) }?;
    fchdir(open_root()?)?;
    // A `struct file_handle`: the length and the type, and then the node and its generation.
    let mut handle = [12, FILEID_INO64_GEN, (node >> 32) as u32, node as u32, 0];
    let flags = flags | libc::O_CLOEXEC;
    // SAFETY: the kernel reads no more of `handle` than its length says.
    let opened =
        unsafe { libc::syscall(libc::SYS_open_by_handle_at, libc::AT_FDCWD, handle.as_mut_ptr(), flags) };
    // SAFETY: the descriptor is new.
    let opened = check(opened).map(|descriptor| unsafe { OwnedFd::from_raw_fd(descriptor as i32) });
    chdir("/").and(opened)
}

fn check(result: libc::c_long) -> Result<libc::c_long> {
    match result {
        -1 => Err(Errno::from_io_error(&std::io::Error::last_os_error()).unwrap_or(Errno::IO)),
        _ => Ok(result),
    }
}

/// Takes the kernel's inode locks, which keep a file's writes and truncates from beginning.
///
/// A thread removes [`LOCK_XATTR`], and the kernel holds the lock until that request is answered. Only the arrival of the
/// request counts as proof, so a mount point that leads elsewhere does no harm.
#[derive(Default)]
pub struct InodeLocks {
    /// By node, so that each has at most one thread waiting in the kernel.
    attempts: Mutex<HashMap<u64, Arc<Attempt>>>,
}

#[derive(Default)]
struct Attempt {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    /// Those that hold the lock, or wait for it.
    users: u32,
    is_held: bool,
    has_ended: bool,
}

/// Keeps the lock until it is dropped.
pub struct InodeLock(Arc<Attempt>);

impl InodeLocks {
    /// Gives up once `may_wait` refuses the time waited so far, in which a pause of this whole process hardly counts.
    pub fn take(self: &Arc<Self>, node: u64, may_wait: impl Fn(Duration) -> bool) -> Option<InodeLock> {
        let lock = self.join(node)?;
        let (mut state, mut waited) = (lock.0.state.lock(), Duration::ZERO);
        while !state.is_held && !state.has_ended && may_wait(waited) {
            lock.0.changed.wait_for(&mut state, POLL_INTERVAL);
            waited += POLL_INTERVAL;
        }
        let is_held = state.is_held && !state.has_ended;
        drop(state);
        is_held.then_some(lock)
    }

    fn join(self: &Arc<Self>, node: u64) -> Option<InodeLock> {
        let mut attempts = self.attempts.lock();
        if attempts.get(&node).is_none_or(|attempt| attempt.state.lock().has_ended) {
            let attempt = Arc::<Attempt>::default();
            let (locks, own) = (self.clone(), attempt.clone());
            let ask = move || {
                if let Ok(file) = open_node(node) {
                    let _ = rustix::fs::removexattr(
                        format!("/proc/thread-self/fd/{}", file.as_raw_fd()),
                        LOCK_XATTR,
                    );
                }
                locks.end(node, &own);
            };
            std::thread::Builder::new().name("inode-lock".into()).spawn(ask).ok()?;
            attempts.insert(node, attempt);
        }
        let attempt = attempts[&node].clone();
        attempt.state.lock().users += 1;
        Some(InodeLock(attempt))
    }

    /// Call before the removal of [`LOCK_XATTR`] is answered.
    pub fn lend(&self, node: u64) {
        let Some(attempt) = self.attempts.lock().get(&node).cloned() else { return };
        let mut state = attempt.state.lock();
        state.is_held = true;
        attempt.changed.notify_all();
        attempt.changed.wait_while(&mut state, |state| state.users > 0);
        state.has_ended = true;
    }

    fn end(&self, node: u64, attempt: &Arc<Attempt>) {
        attempt.state.lock().has_ended = true;
        attempt.changed.notify_all();
        let mut attempts = self.attempts.lock();
        if attempts.get(&node).is_some_and(|latest| Arc::ptr_eq(latest, attempt)) {
            attempts.remove(&node);
        }
    }
}

impl Drop for InodeLock {
    fn drop(&mut self) {
        self.0.state.lock().users -= 1;
        self.0.changed.notify_all();
    }
}
