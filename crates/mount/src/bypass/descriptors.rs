//! Passes descriptors from the mount to the caller of a request.

use std::io::IoSlice;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};

use rustix::net::sockopt::socket_peercred;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::fuse::Inspections;
use crate::fuse::abi::InHeader;
use crate::fuse::own_calls::close_descriptors_except;
use crate::fuse::processes::status_field;

/// Sends `sent` over a socket of the caller's, whose other end must be the caller's too.
pub fn send(inspections: &Inspections, caller: InHeader, socket: RawFd, sent: OwnedFd) -> Option<()> {
    with_callers(inspections, caller, socket, sent, |process, socket, sent| {
        (socket_peercred(&socket).ok()?.pid == process).then_some(())?;
        send_over(&socket, sent.as_fd()).ok()
    })
}

/// Never waits.
fn send_over(socket: &OwnedFd, sent: BorrowedFd) -> rustix::io::Result<()> {
    let (mut space, sent) = ([MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))], [sent]);
    let mut rights = SendAncillaryBuffer::new(&mut space);
    rights.push(SendAncillaryMessage::ScmRights(&sent));
    sendmsg(socket, &[IoSlice::new(&[0])], &mut rights, SendFlags::DONTWAIT | SendFlags::NOSIGNAL).map(drop)
}

/// Gives `work` the caller's process, a copy of its descriptor `number`, and `own`. It may use no other descriptor.
///
/// The copy may be of any file, and closing it can wait for ever. So it is made in a table that no other thread shares.
fn with_callers<T: Send + 'static>(
    inspections: &Inspections,
    caller: InHeader,
    number: RawFd,
    own: OwnedFd,
    work: impl FnOnce(Pid, OwnedFd, &OwnedFd) -> Option<T> + Send + 'static,
) -> Option<T> {
    inspections.run(caller, move || {
        let apart = || {
            close_descriptors_except(Some(own.as_raw_fd())).ok()?;
            let process = Pid::from_raw(status_field(caller.pid, "Tgid:")?.parse().ok()?)?;
            let copy =
                pidfd_getfd(pidfd_open(process, PidfdFlags::empty()).ok()?, number, PidfdGetfdFlags::empty());
            work(process, copy.ok()?, &own)
        };
        std::thread::scope(|scope| {
            std::thread::Builder::new().spawn_scoped(scope, apart).ok()?.join().ok()?
        })
    })
}
