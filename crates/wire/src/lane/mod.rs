//! Lanes: connections for bulk data.
//!
//! A lane carries headers (a 4-byte length, then the [encoding](crate::encoding)) and raw bytes, in whatever order its two ends
//! have agreed. It belongs to one thread at a time, and has no buffer in the way of the bytes. After any
//! error, or with an exchange left unfinished, the only thing to do with it is to drop it.
//!
//! An empty header answers one that the server does not support. The server then closes the lane, because it cannot
//! know how many raw bytes follow a header that it cannot decode. No other exchange shares the lane.

mod interfaces;
mod lend;
mod loan;
mod pool;
mod server;
mod transport;

use std::io::{self, IoSlice, IoSliceMut};
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, Instant};

use catena_types::heartbeat::Segments;
pub use pool::{LanePool, Opening};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{RecvFlags, recv};
use serde::Serialize;
use serde::de::DeserializeOwned;
pub use server::LaneHandler;
pub(crate) use server::LaneServer;
use transport::Transport;
pub use transport::lane_bytes_moved;

use crate::encoding::{decode, encode_into};
use crate::error::malformed;
use crate::handshake::{Established, warn_at_intervals};
use crate::{Credentials, Error, Peer};

/// The largest encoded header that a lane sends or accepts.
pub const MAX_HEADER_BYTES: usize = 4 << 20;
const LENGTH_BYTES: usize = 4;
/// How long a server discards the bytes that follow a header which it does not support.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(1);

/// A connection for bulk data, which carries one exchange at a time. The methods named `try_` never block. The others
/// fail with `TimedOut` at the lane's deadline.
///
/// To drive several lanes from one thread, poll their descriptors, but only after a `try_` method has
/// made no progress: TLS may hold bytes that the socket no longer shows.
pub struct Lane {
    transport: Transport,
    peer: Box<Peer>,
    /// This end's own credentials, which list those that are revoked.
    credentials: Credentials,
    deadline: Instant,
    /// Encoded headers that have not been sent yet.
    queued: Vec<u8>,
    /// The header that is arriving, with its length, and how much of it is here.
    arriving: Vec<u8>,
    arrived: usize,
    segments_taken: Segments,
    /// The memory that has been [lent](Self::try_lend) since the peer's last header.
    loan: Option<Box<catena_types::Loan>>,
}

impl Lane {
    pub(crate) fn new(established: Established, credentials: Credentials) -> io::Result<Self> {
        let peer = Box::new(established.peer);
        let transport = Transport::new(established)?;
        let arriving = vec![0; LENGTH_BYTES];
        Ok(Self {
            transport,
            peer,
            credentials,
            deadline: Instant::now(),
            queued: Vec::new(),
            arriving,
            arrived: 0,
            segments_taken: Segments::default(),
            loan: None,
        })
    }

    /// The authenticated other end.
    pub fn peer(&self) -> Peer {
        *self.peer
    }

    /// Fails if the peer's credentials have been revoked, or are not a server's and have expired. Every wait
    /// checks this too, so that a peer cannot stay by keeping a request unfinished.
    pub fn check_credentials(&self) -> io::Result<()> {
        match self.credentials.accepts(&self.peer) {
            true => Ok(()),
            false => Err(io::Error::other("its credentials have expired, or have been revoked")),
        }
    }

    /// Whether TLS stayed on after the handshake.
    pub fn is_encrypted(&self) -> bool {
        self.transport.is_encrypted()
    }

    /// Sets the time at which the blocking methods fail with `TimedOut`.
    pub fn set_deadline(&mut self, deadline: Instant) {
        self.deadline = deadline;
    }

    /// The bytes sent on this lane that the peer's kernel has acknowledged.
    pub fn acknowledged_bytes(&self) -> u64 {
        self.transport.tcp_info().tcpi_bytes_acked
    }

    /// Whether bytes that were sent are waiting for the network, as opposed to having arrived or waiting for the peer
    /// to read.
    pub fn waits_for_network(&self) -> bool {
        let info = self.transport.tcp_info();
        info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0 && info.tcpi_snd_wnd >= info.tcpi_snd_mss
    }

    /// Whether the peer's kernel has all the bytes that were sent.
    pub fn has_delivered_all(&self) -> bool {
        let info = self.transport.tcp_info();
        info.tcpi_unacked == 0 && info.tcpi_notsent_bytes == 0
    }

    /// Closes the lane, and discards the bytes that the kernel would otherwise go on sending.
    pub fn abort(self) {
        let _ = rustix::net::sockopt::set_socket_linger(&self, Some(Duration::ZERO));
    }

    /// The TCP segments that this end has sent since the last call.
    pub fn take_segments(&mut self) -> Segments {
        let info = self.transport.tcp_info();
        let total = Segments { sent: info.tcpi_data_segs_out, resent: info.tcpi_total_retrans };
        total.since(std::mem::replace(&mut self.segments_taken, total))
    }

    /// Holds a header back, to leave in one packet with whatever is sent next.
    pub fn queue(&mut self, header: &impl Serialize) -> io::Result<()> {
        let start = self.queued.len();
        self.queued.extend([0; LENGTH_BYTES]);
        encode_into(header, &mut self.queued);
        let bytes = self.queued.len() - start - LENGTH_BYTES;
        if bytes > MAX_HEADER_BYTES {
            return Err(Error::TooLarge { bytes, limit: MAX_HEADER_BYTES }.into());
        }
        self.queued[start..][..LENGTH_BYTES].copy_from_slice(&(bytes as u32).to_le_bytes());
        Ok(())
    }

    /// Tells the peer that its last header is not supported. The peer may still be sending, and closing a socket with
    /// unread bytes would discard the answer. So this reads until the peer closes the lane, or the deadline.
    fn refuse_as_unsupported(&mut self) -> io::Result<()> {
        self.send_bytes(&[0; LENGTH_BYTES])?;
        self.deadline = self.deadline.min(Instant::now() + DISCARD_TIMEOUT);
        let mut discarded = vec![0; 64 << 10];
        while Instant::now() < self.deadline {
            self.receive_some(&mut discarded)?;
        }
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

    /// Sends what fits of the queued headers and of `bytes`, which it advances. True once all has gone.
    pub fn try_send(&mut self, bytes: &mut &[u8]) -> io::Result<bool> {
        as_slices(bytes, |slices| self.try_send_slices(slices))
    }

    /// As [`Self::try_send`], for bytes that lie in several places.
    pub fn try_send_slices(&mut self, slices: &mut &mut [IoSlice<'_>]) -> io::Result<bool> {
        IoSlice::advance_slices(slices, 0);
        while !self.queued.is_empty() || !slices.is_empty() {
            let sent = match self.queued.as_slice() {
                [] => self.transport.try_send(slices)?,
                headers => self.transport.try_send(&[&[IoSlice::new(headers)], &**slices].concat())?,
            };
            if sent == 0 {
                return Ok(false);
            }
            let of_headers = sent.min(self.queued.len());
            self.queued.drain(..of_headers);
            IoSlice::advance_slices(slices, sent - of_headers);
        }
        self.transport.try_flush()
    }

    /// As [`Self::try_send_slices`], but large buffers are not copied. Their memory must not be reused until the peer has
    /// answered, even if the lane is dropped first.
    pub fn try_lend_slices(&mut self, slices: &mut &mut [IoSlice<'_>]) -> io::Result<bool> {
        while self.would_lend(slices.iter().map(|slice| slice.len()).sum()) {
            let sent = if self.queued.is_empty() {
                self.transport.try_lend(slices).inspect(|&sent| IoSlice::advance_slices(slices, sent))?
            } else {
                self.transport
                    .try_send_before_more(&self.queued)
                    .inspect(|&sent| _ = self.queued.drain(..sent))?
            };
            if sent == 0 {
                return Ok(false);
            }
        }
        self.try_send_slices(slices)
    }

    /// Whether [`Self::try_lend_slices`] lends so many bytes, and does not copy them.
    pub fn would_lend(&self, bytes: usize) -> bool {
        !self.is_encrypted() && bytes >= lend::MIN_BYTES
    }

    /// Waits until it is worth trying to send again.
    pub fn wait_until_writable(&self) -> io::Result<()> {
        self.wait(PollFlags::OUT)
    }

    /// Waits for the next header.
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
        let header = match &self.arriving[LENGTH_BYTES..] {
            [] => Err(Error::Unsupported { address: self.peer.address }.into()),
            bytes => decode(bytes).map_err(io::Error::from),
        };
        let header = header.inspect_err(|error| {
            warn_at_intervals(&format_args!("on a lane to {}: {error}", self.peer.address))
        })?;
        self.repay_loan();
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

    /// As [`Self::try_receive_bytes`], for at least one byte and up to so many that nobody wants. The kernel does not copy
    /// them, unless the lane is encrypted.
    pub fn try_discard(&mut self, bytes: usize) -> io::Result<usize> {
        self.transport.try_discard(bytes)
    }

    /// Whether bytes, or the end of the lane, arrive within `limit`.
    pub fn readable_within(&mut self, limit: Duration) -> bool {
        self.transport.holds_received_bytes() || ready_within(self.as_fd(), PollFlags::IN, limit)
    }

    /// Whether bytes arrive within `limit` on a lane that is not encrypted. They are left for the next receive.
    pub fn peer_speaks_within(&mut self, limit: Duration) -> bool {
        let peek = |socket| recv(socket, &mut [0], RecvFlags::PEEK).is_ok_and(|(_, bytes)| bytes > 0);
        self.readable_within(limit) && peek(self.as_fd())
    }

    /// Whether the lane takes more bytes, or fails, within `limit`.
    pub fn writable_within(&self, limit: Duration) -> bool {
        ready_within(self.as_fd(), PollFlags::OUT, limit)
    }

    fn wait(&self, event: PollFlags) -> io::Result<()> {
        let left = self.deadline.saturating_duration_since(Instant::now());
        let is_ready = ready_within(self.as_fd(), event, left.min(crate::credentials::CHECK_INTERVAL));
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

/// Lets `send` advance `bytes` as a list of one slice.
fn as_slices<T>(bytes: &mut &[u8], send: impl FnOnce(&mut &mut [IoSlice<'_>]) -> T) -> T {
    let mut slices = &mut [IoSlice::new(bytes)][..];
    let outcome = send(&mut slices);
    *bytes = &bytes[bytes.len() - slices.first().map_or(0, |left| left.len())..];
    outcome
}
