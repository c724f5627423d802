//! What a process and its proxy say to each other.
//!
//! Each build of the Python package starts a proxy of its own. But a process that outlives an upgrade of its package
//! finds the new build's proxy, so these messages follow the same rules as those between nodes.
//!
//! A connection carries one request at a time. A frame is the length of its body in four bytes, then the body:
//! the sender's protocol version in two bytes, and the message.

use std::io::{self, BufReader, IoSlice, IoSliceMut, Read};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use bytes::Bytes;
use catena_types::InodeId;
use catena_wire::encoding::{decode, encode_into};
use catena_wire::{PROTOCOL_VERSION, check_protocol_version, meta};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Error;

/// A read of up to this length is answered in the reply itself.
pub const MAX_INLINE_BYTES: usize = 16 << 10;
/// Enough for all but listings and inline reads, so that most frames take one system call.
const BUFFER_BYTES: usize = 512;

/// An open file. Its process draws `token` at random, so that a new proxy can open the file again under it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileId {
    pub token: u64,
    pub inode: InodeId,
}

/// What a process asks of the read proxy.
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    Lookup {
        parent: InodeId,
        name: Vec<u8>,
    },
    Getattr(InodeId),
    Readlink(InodeId),
    List(InodeId),
    Open(FileId),
    Read {
        file: FileId,
        offset: u64,
        length: u32,
    },
    Release(FileId),
    /// As `Open`, and answered with [`Reply::KnownLoss`].
    OpenWithKnownLoss(FileId),
    /// The process could not map the window, so the next large read must bring a new one.
    ForgetWindow,
    /// As `Read`. If the file cannot be changing, it is answered with [`Reply::Lent`], and `ahead` more bytes.
    Borrow {
        file: FileId,
        offset: u64,
        length: u32,
        ahead: u32,
    },
}

/// The read proxy's answer to a request.
#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Attributes(InodeId, meta::Attributes),
    Names(Vec<Vec<u8>>),
    Bytes(Bytes),
    /// This many bytes are at the start of the shared window. The first such reply brings the window's
    /// descriptor.
    InWindow(u32),
    Failed {
        errno: i32,
        reason: String,
    },
    /// As [`Client::known_loss`](crate::Client::known_loss).
    KnownLoss(meta::Serial),
    /// As `InWindow`. The bytes stay current for this long after the request, while the window shows these `revocations`.
    Lent {
        length: u32,
        microseconds: u64,
        revocations: u64,
    },
}

impl From<Error> for Reply {
    fn from(error: Error) -> Self {
        Self::Failed { errno: error.errno(), reason: error.to_string() }
    }
}

/// Either end of a connection.
pub struct Channel(BufReader<Socket>);

struct Socket {
    stream: UnixStream,
    descriptor: Option<OwnedFd>,
}

impl Read for Socket {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let (mut control, into) = (RecvAncillaryBuffer::new(&mut space), &mut [IoSliceMut::new(into)]);
        let received = rustix::net::recvmsg(&self.stream, into, &mut control, RecvFlags::CMSG_CLOEXEC)?;
        if let Some(RecvAncillaryMessage::ScmRights(mut descriptors)) = control.drain().next() {
            self.descriptor =
                descriptors.next().inspect(|descriptor| catena_wire::close_at_fork(descriptor.as_fd()));
        }
        Ok(received.bytes)
    }
}

impl Channel {
    pub fn new(stream: UnixStream) -> Self {
        Self(BufReader::with_capacity(BUFFER_BYTES, Socket { stream, descriptor: None }))
    }

    pub fn socket(&self) -> BorrowedFd<'_> {
        self.0.get_ref().stream.as_fd()
    }

    /// The descriptor that the other end has sent, if any.
    pub fn take_descriptor(&mut self) -> Option<OwnedFd> {
        self.0.get_mut().descriptor.take()
    }

    pub fn send(&self, message: &impl Serialize, mut descriptor: Option<BorrowedFd<'_>>) -> io::Result<()> {
        let mut frame = Vec::with_capacity(BUFFER_BYTES);
        frame.extend([0; 4]);
        frame.extend(PROTOCOL_VERSION.to_le_bytes());
        encode_into(message, &mut frame);
        let length = u32::try_from(frame.len() - 4).map_err(|_| Errno::MSGSIZE)?;
        frame[..4].copy_from_slice(&length.to_le_bytes());
        let mut rest = &frame[..];
        while !rest.is_empty() {
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
            let (descriptor, mut control) = (descriptor.take(), SendAncillaryBuffer::new(&mut space));
            if descriptor.is_some() {
                control.push(SendAncillaryMessage::ScmRights(descriptor.as_slice()));
            }
            let bytes = [IoSlice::new(rest)];
            let send = || rustix::net::sendmsg(self.socket(), &bytes, &mut control, SendFlags::NOSIGNAL);
            rest = &rest[retry_on_intr(send)?..];
        }
        Ok(())
    }

    /// An error of the kind `Unsupported` leaves the connection usable. The message, or its sender's whole protocol, is
    /// unknown to this release.
    pub fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let mut length = [0; 4];
        self.0.read_exact(&mut length)?;
        let length = u32::from_le_bytes(length) as usize;
        // A listing has no limit on its size, so memory is taken only as the bytes arrive.
        let mut body = Vec::with_capacity(length.min(2 * MAX_INLINE_BYTES));
        self.0.by_ref().take(length as u64).read_to_end(&mut body)?;
        let (&version, message) =
            body.split_first_chunk().filter(|_| body.len() == length).ok_or(io::ErrorKind::UnexpectedEof)?;
        check_protocol_version(u16::from_le_bytes(version))
            .map_err(|error| io::Error::new(io::ErrorKind::Unsupported, error))?;
        Ok(decode(message)?)
    }

    /// Whether a frame begins, or the connection ends, within `limit`.
    pub fn is_readable_within(&self, limit: Duration) -> bool {
        let limit = Timespec::try_from(limit).expect("the limits are short");
        let mut wanted = [PollFd::from_borrowed_fd(self.socket(), PollFlags::IN)];
        !self.0.buffer().is_empty() || poll(&mut wanted, Some(&limit)).is_ok_and(|ready| ready > 0)
    }
}
