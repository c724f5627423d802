//! Lanes: connections for bulk data.
//!
//! A lane carries headers (a 4-byte length, then postcard) and raw bytes, in whatever order its two ends
//! have agreed. It belongs to one thread at a time, and has no buffer in the way of the bytes. After any
//! error, or with an exchange left unfinished, the only thing to do with it is to drop it.

mod interfaces;
mod lend;
mod pool;
mod server;
mod transport;

use std::io::{self, IoSlice, IoSliceMut};
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, Instant};

use catena_types::Buffer;
pub use pool::{LanePool, Opening};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::Serialize;
use serde::de::DeserializeOwned;
pub use server::LaneHandler;
pub(crate) use server::LaneServer;
use transport::Transport;
pub use transport::lane_bytes_moved;

use crate::error::malformed;
use crate::handshake::Established;
use crate::{Credentials, Error, Peer};

pub const MAX_HEADER_BYTES: usize = 4 << 20;
const LENGTH_BYTES: usize = 4;
/// How much of a file is encrypted at a time: little enough to stay in the processor's cache.
const ENCRYPT_STEP_BYTES: usize = 256 << 10;
/// How long a waiting lane may outlast the revocation of its peer's credentials.
const CREDENTIALS_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The methods named `try_` never block. The others fail with `TimedOut` at the lane's deadline.
///
/// To drive several lanes from one thread, poll their descriptors, but only after a `try_` method has
/// made no progress: TLS may hold bytes that the socket no longer shows.
pub struct Lane {
    transport: Transport,
    peer: Box<Peer>,
    /// On a lane that is being served: the server's own credentials, which list those that are revoked.
    served_by: Option<Credentials>,
    deadline: Instant,
    /// Encoded headers that have not been sent yet.
    queued: Vec<u8>,
    /// The header that is arriving, with its length, and how much of it is here.
    arriving: Vec<u8>,
    arrived: usize,
}

impl Lane {
    pub(crate) fn new(established: Established) -> io::Result<Self> {
        let peer = Box::new(established.peer);
        let transport = Transport::new(established)?;
        let arriving = vec![0; LENGTH_BYTES];
        Ok(Self {
            transport,
            peer,
            served_by: None,
            deadline: Instant::now(),
            queued: Vec::new(),
            arriving,
            arrived: 0,
        })
    }

    pub fn peer(&self) -> Peer {
        *self.peer
    }

    /// Fails if the lane is being served and the peer's credentials have expired or been revoked. Every wait
    /// checks this too, so that a peer cannot stay by keeping a request unfinished.
    pub fn check_credentials(&self) -> io::Result<()> {
        match &self.served_by {
            Some(server) if !server.welcomes(&self.peer) => {
                Err(io::Error::other("its credentials have expired, or have been revoked"))
            }
            _ => Ok(()),
        }
    }

    pub fn is_encrypted(&self) -> bool {
        self.transport.is_encrypted()
    }

    pub fn set_deadline(&mut self, deadline: Instant) {
        self.deadline = deadline;
    }

    /// All that the peer's machine has received on this lane.
    pub fn acknowledged_bytes(&self) -> u64 {
        self.transport.acknowledged_bytes()
    }

    /// Holds a header back, to leave in one packet with whatever is sent next.
    pub fn queue(&mut self, header: &impl Serialize) -> io::Result<()> {
        let start = self.queued.len();
        self.queued.extend([0; LENGTH_BYTES]);
        postcard::to_io(header, &mut self.queued).map_err(io::Error::other)?;
        let bytes = self.queued.len() - start - LENGTH_BYTES;
        if bytes > MAX_HEADER_BYTES {
            return Err(Error::TooLarge { bytes, limit: MAX_HEADER_BYTES }.into());
        }
        self.queued[start..][..LENGTH_BYTES].copy_from_slice(&(bytes as u32).to_le_bytes());
        Ok(())
    }

    /// Sends the queued headers and this one.
    pub fn send(&mut self, header: &impl Serialize) -> io::Result<()> {
        self.queue(header)?;
        self.send_bytes(&[])
    }

    /// Sends the queued headers and all of `bytes`.
    pub fn send_bytes(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !self.try_send(&mut bytes)? {
            self.wait(PollFlags::OUT)?;
        }
        Ok(())
    }

    /// Sends the queued headers and a span of a file, which is not copied unless the lane is encrypted.
    ///
    /// The kernel reads the file's cached pages until the peer has received them, which may be after this
    /// returns. If the span is overwritten meanwhile, only the peer's checksums will tell.
    ///
    /// Returns how many bytes were sent: fewer than `length` if the file could not be read further. `sendfile` does not
    /// say which of its two descriptors failed, so an error of the socket may show only at the next send.
    pub fn send_file(&mut self, file: impl AsFd, mut offset: u64, length: usize) -> io::Result<usize> {
        if self.is_encrypted() || length == 0 {
            return self.copy_file(file.as_fd(), offset, length);
        }
        while !self.queued.is_empty() {
            match self.transport.try_send_before_file(&self.queued)? {
                0 => self.wait(PollFlags::OUT)?,
                sent => _ = self.queued.drain(..sent),
            }
        }
        let end = offset + length as u64;
        while offset < end {
            let left = (end - offset) as usize;
            match self.transport.try_send_file(file.as_fd(), &mut offset, left) {
                Ok(0) => self.wait(PollFlags::OUT)?,
                Ok(_) => {}
                Err(error) if is_disconnection(&error) => return Err(error),
                Err(_) => return Ok(length - left),
            }
        }
        Ok(length)
    }

    fn copy_file(&mut self, file: BorrowedFd<'_>, offset: u64, length: usize) -> io::Result<usize> {
        let mut buffer = Buffer::new(length.min(ENCRYPT_STEP_BYTES));
        let mut done = 0;
        while done < length {
            let step = (length - done).min(buffer.len());
            let Ok(read @ 1..) = rustix::io::pread(file, &mut buffer[..step], offset + done as u64) else {
                break;
            };
            self.send_bytes(&buffer[..read])?;
            done += read;
        }
        self.send_bytes(&[]).map(|()| done)
    }

    /// Sends what fits of the queued headers and of `bytes`, which it advances. True once all has gone.
    pub fn try_send(&mut self, bytes: &mut &[u8]) -> io::Result<bool> {
        while !self.queued.is_empty() || !bytes.is_empty() {
            let sent = self.transport.try_send(&[IoSlice::new(&self.queued), IoSlice::new(bytes)])?;
            if sent == 0 {
                return Ok(false);
            }
            let of_headers = sent.min(self.queued.len());
            self.queued.drain(..of_headers);
            *bytes = &bytes[sent - of_headers..];
        }
        self.transport.try_flush()
    }

    /// As [`Self::try_send`], but large bytes are not copied. They must stay as they are until the peer has
    /// answered, and must come with checksums, which are what tells it if they did not.
    pub fn try_lend(&mut self, bytes: &mut &[u8]) -> io::Result<bool> {
        while !self.is_encrypted() && bytes.len() >= lend::LEAST_BYTES {
            if !self.try_send(&mut &[][..])? {
                return Ok(false);
            }
            match self.transport.try_lend(bytes)? {
                0 => return Ok(false),
                sent => *bytes = &bytes[sent..],
            }
        }
        self.try_send(bytes)
    }

    pub fn receive<H: DeserializeOwned>(&mut self) -> io::Result<H> {
        loop {
            match self.try_receive()? {
                Some(header) => return Ok(header),
                None => self.wait(PollFlags::IN)?,
            }
        }
    }

    /// Fills `buffer`.
    pub fn receive_bytes(&mut self, mut buffer: &mut [u8]) -> io::Result<()> {
        while !buffer.is_empty() {
            let received = self.receive_some(buffer)?;
            buffer = &mut buffer[received..];
        }
        Ok(())
    }

    /// Waits for at least one byte, unless `buffer` is empty. For passing bytes on as they come.
    pub fn receive_some(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.try_receive_bytes(&mut [IoSliceMut::new(buffer)])? {
                0 if !buffer.is_empty() => self.wait(PollFlags::IN)?,
                received => return Ok(received),
            }
        }
    }

    /// The next header, once all of it has arrived.
    pub fn try_receive<H: DeserializeOwned>(&mut self) -> io::Result<Option<H>> {
        while self.arrived < self.arriving.len() {
            match self.transport.try_receive(&mut [IoSliceMut::new(&mut self.arriving[self.arrived..])])? {
                0 => return Ok(None),
                received => self.arrived += received,
            }
            if let Ok(length) = self.arriving[..self.arrived].try_into() {
                let bytes = u32::from_le_bytes(length) as usize;
                if bytes > MAX_HEADER_BYTES {
                    return Err(malformed(Error::TooLarge { bytes, limit: MAX_HEADER_BYTES }));
                }
                self.arriving.resize(LENGTH_BYTES + bytes, 0);
            }
        }
        let header = postcard::from_bytes(&self.arriving[LENGTH_BYTES..]).map_err(malformed)?;
        self.arrived = 0;
        self.arriving.truncate(LENGTH_BYTES);
        self.arriving.shrink_to(1024);
        Ok(Some(header))
    }

    /// Receives what has arrived into `buffers`, in order. Zero means nothing yet: a closed lane is an error.
    pub fn try_receive_bytes(&mut self, buffers: &mut [IoSliceMut<'_>]) -> io::Result<usize> {
        if buffers.iter().all(|buffer| buffer.is_empty()) {
            return Ok(0);
        }
        self.transport.try_receive(buffers)
    }

    /// Whether bytes, or the end of the lane, arrive within `limit`.
    pub fn readable_within(&mut self, limit: Duration) -> bool {
        self.transport.holds_received_bytes() || ready_within(self.as_fd(), PollFlags::IN, limit)
    }

    /// Whether the lane takes more bytes, or fails, within `limit`.
    pub fn writable_within(&self, limit: Duration) -> bool {
        ready_within(self.as_fd(), PollFlags::OUT, limit)
    }

    fn wait(&self, event: PollFlags) -> io::Result<()> {
        let left = self.deadline.saturating_duration_since(Instant::now());
        let is_ready = ready_within(self.as_fd(), event, left.min(CREDENTIALS_CHECK_INTERVAL));
        if is_ready || Instant::now() < self.deadline {
            return self.check_credentials();
        }
        Err(Error::Timeout { address: self.peer.address }.into())
    }
}

impl AsFd for Lane {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.transport.as_fd()
    }
}

/// A signal may cut the wait short.
fn ready_within(descriptor: BorrowedFd<'_>, event: PollFlags, limit: Duration) -> bool {
    let limit = Timespec::try_from(limit).ok();
    poll(&mut [PollFd::from_borrowed_fd(descriptor, event)], limit.as_ref()).is_ok_and(|ready| ready > 0)
}

fn is_disconnection(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::BrokenPipe | io::ErrorKind::ConnectionReset)
}
