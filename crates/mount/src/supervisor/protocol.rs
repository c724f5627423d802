//! The messages between a supervisor and its serving processes, and the socket that carries them.
//!
//! A supervisor runs for as long as its mount, and so must work with the serving processes of all later releases.
//! Messages are JSON, whose unknown fields are ignored. A release may add optional fields, and may change nothing else.
//!
//! ```text
//! serving process                        supervisor
//!   reaches the cluster     Prepared ─▶    has the predecessor hand over, if it is alive
//!   joins meta           ◀─ Resume
//!                            Resumed ─▶    mounts, the first time
//!   starts its threads   ◀─ Serve
//!                            Serving ─▶
//! ```
//!
//! A restart after a crash does not wait for the cluster.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::path::PathBuf;

use rustix::io::{Errno, retry_on_intr};
use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, SocketType,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::fuse::{DeviceNumber, Negotiated};

/// Set in a serving process, whose standard input is its [`Channel`]. The value is [`FIRST`] or [`REPLACEMENT`] or
/// [`RESTART`].
pub const ROLE_VARIABLE: &str = "CATENA_SERVING_PROCESS";
pub const FIRST: &str = "first";
/// A planned successor, which starts while its predecessor still serves.
pub const REPLACEMENT: &str = "replacement";
/// A successor after a crash.
pub const RESTART: &str = "restart";
/// Set for a restart: the text of the configuration file as the predecessor read it.
pub const SETTINGS_VARIABLE: &str = "CATENA_SERVING_SETTINGS";
/// Where systemd listens. Only a supervisor has it.
pub const NOTIFY_VARIABLE: &str = "NOTIFY_SOCKET";

const MAX_MESSAGE_BYTES: usize = 128 << 10;
const MAX_DESCRIPTORS: usize = 16;

/// From the supervisor to a serving process.
#[derive(Debug, Serialize, Deserialize)]
pub enum Order {
    /// Carries the recovery table's file. No other process uses the table any more.
    /// The file of [`FollowedNodes`](crate::fuse::followed_nodes::FollowedNodes) follows, unless the supervisor is of release 0.3.0.
    Resume {
        /// The `oom_score_adj` that the mount was started with. The supervisor has lowered its own.
        oom_score_adjustment: Option<i32>,
    },
    /// Carries `/dev/fuse`, the file of request slots, and `read_ahead_kb` if that can be written.
    Serve {
        negotiated: Negotiated,
        /// If given, the process outlives this supervisor, and [starts another](super::succession).
        #[serde(default)]
        mount: Option<MountState>,
        /// The [sync block](crate::fuse::sync_block) comes too, last. Only a process that attends to one gets it.
        #[serde(default)]
        has_sync_block: bool,
    },
    /// Finish the calls in flight, report [`Report::HandedOver`] and exit, or else report [`Report::StillServing`].
    HandOver {},
    /// The file system has been unmounted: flush and exit.
    Stop {},
}

/// From a serving process to the supervisor.
#[derive(Debug, Serialize, Deserialize)]
pub enum Report {
    /// May carry the socket on which the process serves its metrics.
    Prepared {
        options: MountOptions,
        /// The text of the configuration file.
        settings: String,
        /// The process's ID in `/proc`, which may belong to another PID namespace than the supervisor.
        proc_id: Option<u32>,
        /// False only in release 0.3.0.
        #[serde(default)]
        attends_to_sync_block: bool,
        /// The process keeps the list of [followed nodes](crate::fuse::followed_nodes), and heeds the inflations in it.
        #[serde(default)]
        lists_followed_nodes: bool,
    },
    Resumed {},
    /// May carry the file of [`MappedNodes`](crate::fuse::MappedNodes).
    Serving {},
    HandedOver {},
    StillServing {
        reason: String,
    },
    /// The serving process has received a signal that asks the mount to stop.
    StopRequested {},
    /// Someone else has unmounted the file system. The process flushes and exits.
    Unmounted {},
    /// The process is about to exit.
    Failed {
        reason: String,
    },
}

/// The settings that last as long as the mount. A process with other values is not allowed to take over.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MountOptions {
    pub cluster: String,
    pub subdir: PathBuf,
    pub read_only: bool,
    pub max_request_kib: Option<u32>,
}

/// What a supervisor knows about its mount, and the one that replaces it needs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MountState {
    /// The mount point, which need not be UTF-8.
    pub path: Vec<u8>,
    pub device_number: DeviceNumber,
    pub pid_file: Option<Vec<u8>>,
    pub oom_score_adjustment: Option<i32>,
    /// The value of [`NOTIFY_VARIABLE`].
    pub notify_socket: Option<String>,
    /// The mount has the type `fuseblk`, but the kernel sends it no `SYNCFS`. Without a sync block it must not buffer.
    #[serde(default)]
    pub has_lost_syncfs: bool,
}

/// One end of a Unix socket that carries whole messages, with descriptors.
pub struct Channel(pub(super) OwnedFd);

impl Channel {
    pub fn pair() -> io::Result<(Self, OwnedFd)> {
        let (ours, theirs) =
            net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        Ok((Self(ours), theirs))
    }

    /// In a serving process, the channel to its present supervisor.
    pub fn on_standard_input() -> io::Result<Self> {
        io::stdin().as_fd().try_clone_to_owned().map(Self)
    }

    /// Makes this channel and standard input copies of `other`, for all the threads that use them.
    pub fn redirect(&self, other: &Self) -> io::Result<()> {
        for (target, flags) in [(libc::STDIN_FILENO, 0), (self.0.as_raw_fd(), libc::O_CLOEXEC)] {
            // SAFETY: both descriptors are open, and the target stays open and keeps its owner.
            if unsafe { libc::dup3(other.0.as_raw_fd(), target, flags) } < 0 {
                return Err(io::Error::last_os_error());
            }
        }
        Ok(())
    }

    pub fn send(&self, message: &impl Serialize, descriptors: &[BorrowedFd]) -> io::Result<()> {
        let bytes = serde_json::to_vec(message)?;
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_DESCRIPTORS))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        let fits = descriptors.is_empty() || control.push(SendAncillaryMessage::ScmRights(descriptors));
        if !fits || bytes.len() > MAX_MESSAGE_BYTES {
            return Err(Errno::MSGSIZE.into());
        }
        retry_on_intr(|| net::sendmsg(self, &[IoSlice::new(&bytes)], &mut control, SendFlags::NOSIGNAL))?;
        Ok(())
    }

    /// Waits for a message. Fails once the other end is closed.
    pub fn receive<T: DeserializeOwned>(&self) -> io::Result<(T, Vec<OwnedFd>)> {
        self.receive_into(&mut [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_DESCRIPTORS))])
    }

    /// For a sender that is not trusted. Closing a descriptor from it could wait for a file system that it serves.
    pub fn receive_without_descriptors<T: DeserializeOwned>(&self) -> io::Result<T> {
        self.receive_into(&mut []).map(|(message, _)| message)
    }

    fn receive_into<T: DeserializeOwned>(
        &self,
        space: &mut [MaybeUninit<u8>],
    ) -> io::Result<(T, Vec<OwnedFd>)> {
        let mut bytes = vec![0; MAX_MESSAGE_BYTES];
        let mut control = RecvAncillaryBuffer::new(space);
        let length = loop {
            match net::recvmsg(
                self,
                &mut [IoSliceMut::new(&mut bytes)],
                &mut control,
                RecvFlags::CMSG_CLOEXEC,
            ) {
                // A reset means that the other end closed with messages unread. What it sent can still be read.
                Err(Errno::INTR | Errno::CONNRESET) => {}
                received => break received?.bytes,
            }
        };
        if length == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let mut descriptors = Vec::new();
        for message in control.drain() {
            if let RecvAncillaryMessage::ScmRights(received) = message {
                descriptors.extend(received);
            }
        }
        Ok((serde_json::from_slice(&bytes[..length])?, descriptors))
    }
}

impl AsFd for Channel {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Supervisors of release 0.3.0 may still be running, so these texts must never change.
    #[test]
    fn the_messages_of_an_older_supervisor_are_still_understood_both_ways() {
        fn check<T: Serialize + DeserializeOwned>(text: &str) {
            let (old, new) = (text.parse().unwrap(), serde_json::from_str::<T>(text).unwrap());
            assert!(is_within(&old, &serde_json::to_value(new).unwrap()), "{text}");
        }
        fn is_within(old: &serde_json::Value, new: &serde_json::Value) -> bool {
            match old.as_object() {
                Some(fields) => {
                    new.is_object() && fields.iter().all(|(name, old)| is_within(old, &new[name]))
                }
                None => old == new,
            }
        }
        [
            r#"{"Resume":{"oom_score_adjustment":-900}}"#,
            r#"{"Serve":{"negotiated":{"minor":39,"max_request_pages":256}}}"#,
            r#"{"HandOver":{}}"#,
            r#"{"Stop":{}}"#,
        ]
        .into_iter()
        .for_each(check::<Order>);
        [
            r#"{"Prepared":{"settings":"","proc_id":7,
                "options":{"cluster":"c","subdir":"/","read_only":true,"max_request_kib":128}}}"#,
            r#"{"Resumed":{}}"#,
            r#"{"Serving":{}}"#,
            r#"{"HandedOver":{}}"#,
            r#"{"StillServing":{"reason":"r"}}"#,
            r#"{"StopRequested":{}}"#,
            r#"{"Unmounted":{}}"#,
            r#"{"Failed":{"reason":"r"}}"#,
        ]
        .into_iter()
        .for_each(check::<Report>);
    }
}
