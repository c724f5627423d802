//! System calls that the mount makes on its own files, for effects that no message to the kernel has.

use std::os::fd::{FromRawFd, OwnedFd, RawFd};

use parking_lot::Mutex;
use rustix::fs::{AtFlags, Statx, StatxFlags, statx};
use rustix::io::{Errno, Result};
use rustix::process::{chdir, fchdir};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::own_mount::open_root;

/// The type of FUSE's file handles, from `linux/exportfs.h`.
const FILEID_INO64_GEN: u32 = 0x81;

/// One of the [ways to reach the mount's root](super::own_mount).
pub type OpenRoot = fn() -> Result<OwnedFd>;

/// The threads that are in [`open_node`].
static OPENING: Mutex<Vec<u32>> = Mutex::new(Vec::new());

/// Opens a node with `O_PATH`. Unlike a path, a file handle needs no lock that a caller may hold, and reaches a node that
/// has lost its name. Call on a thread that does nothing else.
pub fn open_node(node: u64) -> Result<OwnedFd> {
    open_node_with(node, libc::O_PATH)
}

/// As [`open_node`], with other flags.
pub fn open_node_with(node: u64, flags: i32) -> Result<OwnedFd> {
    close_descriptors_except(None)?;
    let thread = this_thread();
    OPENING.lock().push(thread);
    let opened = open_by_handle(open_root, node, flags);
    OPENING.lock().retain(|&other| other != thread);
    opened
}

/// Fails if [`open_node`] is sure to, but needs no mount. Call on a thread that does nothing else.
pub fn check_system_calls() -> Result<()> {
    close_descriptors_except(None)?;
    // SAFETY: only the working directory is unshared.
    unsafe { unshare_unsafe(UnshareFlags::FS) }?;
    let mut empty_handle = [0_u32; 2];
    // SAFETY: the kernel reads the handle's length and type, and refuses that length.
    match check(unsafe {
        libc::syscall(libc::SYS_open_by_handle_at, libc::AT_FDCWD, empty_handle.as_mut_ptr(), 0)
    }) {
        Err(error @ (Errno::NOSYS | Errno::PERM | Errno::ACCESS)) => Err(error),
        _ => Ok(()),
    }
}

/// Whether the thread is in [`open_node`], for which the kernel asks for the root's attributes.
pub fn is_opening(thread: u32) -> bool {
    OPENING.lock().contains(&thread)
}

/// Whether any thread is in [`open_node`], and so needs a worker to receive its request.
pub fn is_any_opening() -> bool {
    !OPENING.lock().is_empty()
}

pub fn this_thread() -> u32 {
    rustix::thread::gettid().as_raw_pid() as u32
}

/// The size that the kernel remembers for a node at this moment.
pub fn remembered_size(node: u64) -> Result<u64> {
    remembered_status(node).map(|status| status.stx_size)
}

/// As [`remembered_size`], for all attributes.
pub fn remembered_status(node: u64) -> Result<Statx> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let look = move || statx(open_node(node)?, "", flags, StatxFlags::BASIC_STATS);
    let thread = std::thread::Builder::new().name("own-stat".into()).spawn(look).map_err(|_| Errno::NOMEM)?;
    thread.join().expect("a panic ends the process")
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
pub fn open_by_handle(open_root: OpenRoot, node: u64, flags: i32) -> Result<OwnedFd> {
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
