//! Who is at the other end of a Unix socket.

use std::os::fd::{AsFd, AsRawFd};

/// Rustix cannot return the credentials of a peer outside this PID namespace, whose process ID is zero.
pub fn unix_peer(socket: impl AsFd) -> std::io::Result<libc::ucred> {
    let (mut peer, socket) =
        (libc::ucred { pid: 0, uid: u32::MAX, gid: u32::MAX }, socket.as_fd().as_raw_fd());
    let mut length = size_of_val(&peer) as libc::socklen_t;
    // SAFETY: the kernel writes at most `length` bytes to `peer`.
    match unsafe {
        libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_PEERCRED, (&raw mut peer).cast(), &raw mut length)
    } {
        0 => Ok(peer),
        _ => Err(std::io::Error::last_os_error()),
    }
}
