//! Orders the closing of a process's files when it exits or is killed.
//!
//! The kernel releases the files of an exiting process one after another, in an order that we cannot choose. Some releases
//! wait for a FUSE connection, and would wait for ever if that connection came later in the same process. But a file that
//! is queued on a socket is released only in the *round* after that socket. Descriptors are round 0.
//!
//! | Round | File | Why no earlier |
//! |--:|---|---|
//! | 0 | The mount's `/dev/fuse` | |
//! | 1 | The `/dev/fuse` of the [sync block](super::sync_block) | It frees the callers of `syncfs`, whose error round 0 sets |
//! | 2 | The loop device | Its last user writes the sync block |
//! | 3 | The mount, and its namespace | An unmount waits for both connections |
//!
//! Files that are on their way to another process are one round later.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;

use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags,
};

const MAX_FILES: usize = 3;

/// Returns a socket that keeps `files` open until the round after its own.
pub fn queue(files: &[BorrowedFd]) -> io::Result<OwnedFd> {
    let (sender, holder) = UnixStream::pair()?;
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_FILES))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    assert!(control.push(SendAncillaryMessage::ScmRights(files)), "at most {MAX_FILES} files");
    rustix::net::sendmsg(&sender, &[IoSlice::new(&[0])], &mut control, SendFlags::empty())?;
    Ok(holder.into())
}

/// New descriptors of the files that a socket from [`queue`] keeps. They stay queued.
pub fn peek<const COUNT: usize>(holder: impl AsFd) -> io::Result<[OwnedFd; COUNT]> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_FILES))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let flags = RecvFlags::PEEK | RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
    rustix::net::recvmsg(holder, &mut [IoSliceMut::new(&mut [0])], &mut control, flags)?;
    let mut files = Vec::new();
    for message in control.drain() {
        if let RecvAncillaryMessage::ScmRights(received) = message {
            files.extend(received);
        }
    }
    files.try_into().map_err(|_| io::ErrorKind::InvalidData.into())
}

/// Returns a socket that keeps `file` open until round 3.
pub fn until_last_round(file: impl AsFd) -> io::Result<OwnedFd> {
    queue(&[queue(&[queue(&[file.as_fd()])?.as_fd()])?.as_fd()])
}
