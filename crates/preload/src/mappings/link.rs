//! The library's end of a [link](catena_bypass::mappings) to one mount.

use std::mem::ManuallyDrop;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use catena_bypass::Message;
use catena_bypass::mappings::userfaults::UserFaults;
use catena_bypass::mappings::{Board, OpenLink, Ticket, receive};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{AtFlags, StatxFlags, makedev, statx};
use rustix::io::{Errno, Result, fcntl_dupfd_cloexec};
use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};
use rustix::process::{Pid, getpid};

pub struct Link {
    pub secret: u64,
    process: Pid,
    pub faults: Kept<UserFaults>,
    pub socket: Kept<OwnedFd>,
    pub arena: Kept<OwnedFd>,
    pub board: Board,
    /// See [`catena_bypass::mappings::Offer::skip`].
    pub skip: AtomicU64,
    /// A mapping has been offered since the watcher last looked.
    pub was_used: AtomicBool,
}

/// A descriptor of the library's. The program may close it, and open something else under its number.
pub struct Kept<T: AsFd> {
    descriptor: ManuallyDrop<T>,
    identity: (u64, u64),
}

/// The file's device and inode. This sends a mount no request.
fn identity(file: BorrowedFd) -> Result<(u64, u64)> {
    let found = statx(file, c"", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::INO)?;
    Ok((makedev(found.stx_dev_major, found.stx_dev_minor), found.stx_ino))
}

impl<T: AsFd + From<OwnedFd>> Kept<T> {
    /// Shells and daemons count on the lowest numbers.
    fn new(descriptor: impl AsFd) -> Result<Self> {
        let descriptor = fcntl_dupfd_cloexec(descriptor, 32)?;
        Ok(Self { identity: identity(descriptor.as_fd())?, descriptor: ManuallyDrop::new(descriptor.into()) })
    }
}

impl<T: AsFd> Kept<T> {
    pub fn get(&self) -> Option<&T> {
        (identity(self.descriptor.as_fd()) == Ok(self.identity)).then_some(&*self.descriptor)
    }
}

impl<T: AsFd> Drop for Kept<T> {
    fn drop(&mut self) {
        if self.get().is_some() {
            // SAFETY: it is not used again.
            unsafe { ManuallyDrop::drop(&mut self.descriptor) };
        }
    }
}

impl Link {
    /// Links this process to the mount of `file`.
    pub fn open(file: BorrowedFd) -> Result<Self> {
        let faults = UserFaults::new()?;
        let (ours, theirs) = socketpair(AddressFamily::UNIX, SocketType::DGRAM, SocketFlags::CLOEXEC, None)?;
        let secret =
            OpenLink { faults: faults.0.as_raw_fd(), socket: theirs.as_raw_fd(), link: 0 }.ask(file)?.link;
        let next = |socket: &OwnedFd| receive(socket.as_fd()).ok_or(Errno::PROTO);
        let socket = next(&ours)?;
        let (arena, board) = (next(&socket)?, next(&socket)?);
        Ok(Self {
            secret,
            process: getpid(),
            faults: Kept::new(faults)?,
            socket: Kept::new(socket)?,
            arena: Kept::new(arena)?,
            board: Board::map(board.as_fd())?,
            skip: AtomicU64::new(0),
            was_used: AtomicBool::new(true),
        })
    }

    /// A child that was made by a raw `clone` has a copy of its parent's link, which it must not use.
    pub fn is_this_processes(&self) -> bool {
        self.process == getpid()
    }

    /// Returns false if the mount's process has gone or goes within `time`, or if the program has closed the socket.
    pub fn stays_connected(&self, time: Duration) -> bool {
        self.socket.get().is_some_and(|socket| {
            poll(&mut [PollFd::new(socket, PollFlags::RDHUP)], Timespec::try_from(time).ok().as_ref())
                != Ok(1)
        })
    }

    /// Afterwards the mount shows no more pages at the mapping's address.
    pub fn close(&self, ticket: Ticket) {
        while !self.board.try_close(ticket) && self.stays_connected(Duration::from_micros(100)) {}
    }
}
