//! Lets a forked child find its copies of this process's outgoing sockets.
//!
//! While a copy is open, closing the socket here tells the peer nothing, and a server goes on sending to a
//! reader that has given up. A list of sockets could be half updated at the fork, so each socket carries a
//! mark instead: the signal for asynchronous I/O, which is stored for any file and which we never turn on.

use std::ffi::c_int;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};

const F_SETSIG: c_int = 10;
const F_GETSIG: c_int = 11;
/// The C library keeps this signal for itself, so no program asks for it.
const MARKER_SIGNAL: c_int = 33;

/// Marks a socket, or any other descriptor, for [`close_inherited_sockets`].
pub fn close_at_fork(socket: BorrowedFd<'_>) {
    // SAFETY: the descriptor is open, and the argument is a number.
    unsafe { libc::fcntl(socket.as_raw_fd(), F_SETSIG, MARKER_SIGNAL) };
}

/// Closes the child's copies. The parent's connections do not notice.
///
/// # Safety
///
/// This process has just been forked, and will neither use nor drop anything that owns such a socket.
pub unsafe fn close_inherited_sockets() {
    let entries = std::fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    for descriptor in entries.filter_map(|entry| entry.file_name().to_str()?.parse::<RawFd>().ok()) {
        // SAFETY: asking is harmless for any descriptor, and the caller has given up those that are marked.
        unsafe {
            if libc::fcntl(descriptor, F_GETSIG) == MARKER_SIGNAL {
                libc::close(descriptor);
            }
        }
    }
}
