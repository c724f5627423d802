//! A non-blocking socket, with or without TLS. Zero bytes means "not now"; the end of the stream is an error.

use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::net::TcpStream;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rustix::net::SendFlags;
use rustls::Connection;

use crate::error::malformed;
use crate::handshake::{Established, Stream};
use crate::no_sigpipe::NoSigpipe;

static MOVED_BYTES: AtomicU64 = AtomicU64::new(0);

/// The bytes that all of this process's lanes have sent and received.
pub fn lane_bytes_moved() -> u64 {
    MOVED_BYTES.load(Relaxed)
}

pub struct Transport {
    socket: TcpStream,
    tls: Option<Box<Connection>>,
}

impl Transport {
    pub fn new(established: Established) -> io::Result<Self> {
        let (socket, tls) = match established.stream {
            Stream::Client(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, Connection::from(tls))
            }
            Stream::Server(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, Connection::from(tls))
            }
        };
        Ok(Self { socket: socket.0.into_std()?, tls: established.encrypted.then(|| tls.into()) })
    }

    pub fn is_encrypted(&self) -> bool {
        self.tls.is_some()
    }

    /// The kernel's account of this connection. All zeros, if it gives none.
    pub fn tcp_info(&self) -> libc::tcp_info {
        let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: the structure is all integers, so zeros are valid, and the kernel writes at most `length` bytes.
        unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let socket = self.socket.as_raw_fd();
            libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length);
            info
        }
    }

    pub fn try_send(&mut self, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        if !self.try_flush()? {
            return Ok(0);
        }
        match &mut self.tls {
            Some(tls) => tls.writer().write_vectored(parts),
            None => progress(NoSigpipe(&self.socket).write_vectored(parts)),
        }
    }

    /// True once TLS holds nothing back.
    pub fn try_flush(&mut self) -> io::Result<bool> {
        while let Some(tls) = self.tls.as_mut().filter(|tls| tls.wants_write()) {
            if progress(tls.write_tls(&mut NoSigpipe(&self.socket)))? == 0 {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Lets the kernel hold `bytes` for the first packet of what follows, which saves the peer a wake-up.
    pub fn try_send_before_more(&mut self, bytes: &[u8]) -> io::Result<usize> {
        assert!(!self.is_encrypted());
        let flags = SendFlags::MORE | SendFlags::NOSIGNAL;
        progress(rustix::net::send(&self.socket, bytes, flags).map_err(Into::into))
    }

    pub fn try_lend(&mut self, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        assert!(!self.is_encrypted());
        let lent = super::lend::try_send(self.socket.as_fd(), parts);
        progress(lent.unwrap_or_else(|| NoSigpipe(&self.socket).write_vectored(parts)))
    }

    pub fn try_receive(&mut self, buffers: &mut [IoSliceMut<'_>]) -> io::Result<usize> {
        let Some(tls) = &mut self.tls else { return progress(self.socket.read_vectored(buffers)) };
        loop {
            let received = ready(tls.reader().read_vectored(buffers))?;
            if received > 0 || progress(tls.read_tls(&mut self.socket))? == 0 {
                return Ok(received);
            }
            tls.process_new_packets().map_err(malformed)?;
        }
    }

    pub fn try_discard(&mut self, bytes: usize) -> io::Result<usize> {
        const RECORD_BYTES: usize = 16 << 10;
        if self.is_encrypted() {
            return self
                .try_receive(&mut [IoSliceMut::new(&mut [0; RECORD_BYTES][..bytes.min(RECORD_BYTES)])]);
        }
        // SAFETY: with this flag, TCP writes nothing to the buffer.
        let discarded =
            unsafe { libc::recv(self.socket.as_raw_fd(), std::ptr::null_mut(), bytes, libc::MSG_TRUNC) };
        progress(usize::try_from(discarded).map_err(|_| io::Error::last_os_error()))
    }

    pub fn holds_received_bytes(&mut self) -> bool {
        self.tls.as_mut().is_some_and(|tls| !tls.wants_read())
    }
}

impl AsFd for Transport {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// Takes the outcome of a system call on the socket.
fn progress(outcome: io::Result<usize>) -> io::Result<usize> {
    /// Less is not worth contending for the counter.
    const MIN_COUNTED_BYTES: usize = 1024;
    let bytes = ready(outcome)?;
    if bytes >= MIN_COUNTED_BYTES {
        MOVED_BYTES.fetch_add(bytes as u64, Relaxed);
    }
    Ok(bytes)
}

fn ready(outcome: io::Result<usize>) -> io::Result<usize> {
    match outcome {
        Ok(0) => Err(io::ErrorKind::UnexpectedEof.into()),
        Err(error) if matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::Interrupted) => Ok(0),
        outcome => outcome,
    }
}
