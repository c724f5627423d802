//! Frames, and the bounded queue in front of a connection's writer.
//!
//! A frame is the length of its body (4 bytes), its [`Kind`] (1), the call's number (8), then the body.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed, Ordering::SeqCst};
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use serde::Serialize;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufWriter};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc};

use super::frame_budget::FramePermit;
use crate::Error;
use crate::encoding::encode_into;
use crate::error::malformed;

const HEADER_BYTES: usize = 13;
/// What a queued frame is taken to cost beyond its bytes.
const OVERHEAD_BYTES: usize = 128;
/// The queue holds one frame of the largest size, and this much more.
const SPARE_QUEUE_BYTES: usize = 4 << 20;
const WRITER_BYTES: usize = 8 << 10;

static SENT_BYTES: AtomicU64 = AtomicU64::new(0);

/// What this process has sent on control connections, before encryption.
pub fn control_bytes_sent() -> u64 {
    SENT_BYTES.load(Relaxed)
}

/// What a frame's body is. The discriminant is sent as one byte, and a peer that does not know it closes the connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A call, which the server answers under the same number.
    Request,
    /// The handler's answer to a call.
    Response,
    /// In place of a response: the request was not handled.
    Busy,
    /// In place of a response that is over the limit. The body is its size.
    TooLarge,
    /// A one-way message.
    Message,
    /// Asks a silent server for a sign of life.
    Ping,
    /// Shows that the server is alive. It may also be sent unasked.
    Pong,
    /// In place of a response: the server does not know the request, and has not handled it.
    Unsupported,
    /// A request to handle if the caller's [process ends](super::Lifeline). Since protocol version 12.
    LastRequest,
}

impl Kind {
    const ALL: [Self; 9] = [
        Self::Request,
        Self::Response,
        Self::Busy,
        Self::TooLarge,
        Self::Message,
        Self::Ping,
        Self::Pong,
        Self::Unsupported,
        Self::LastRequest,
    ];
}

pub struct FrameHeader {
    pub length: usize,
    pub kind: Kind,
    pub call: u64,
}

impl FrameHeader {
    pub async fn read(stream: &mut (impl AsyncRead + Unpin), limit: usize) -> io::Result<Self> {
        let mut bytes = [0; HEADER_BYTES];
        stream.read_exact(&mut bytes).await?;
        let [a, b, c, d, kind, call @ ..] = bytes;
        let length = u32::from_le_bytes([a, b, c, d]) as usize;
        if length > limit {
            return Err(malformed(Error::TooLarge { bytes: length, limit }));
        }
        let kind = *Kind::ALL.get(usize::from(kind)).ok_or_else(|| malformed("unknown kind of frame"))?;
        Ok(Self { length, kind, call: u64::from_le_bytes(call) })
    }
}

pub struct Frame(Vec<u8>, FramePermit);

impl Frame {
    pub fn new(kind: Kind, call: u64, body: &impl Serialize) -> Self {
        let mut bytes = Vec::with_capacity(256);
        bytes.resize(HEADER_BYTES, 0);
        encode_into(body, &mut bytes);
        let length = (bytes.len() - HEADER_BYTES) as u32;
        bytes[..4].copy_from_slice(&length.to_le_bytes());
        bytes[4] = kind as u8;
        bytes[5..HEADER_BYTES].copy_from_slice(&call.to_le_bytes());
        Self(bytes, FramePermit::default())
    }

    /// Keeps `permit` until the frame has been written or dropped.
    pub fn holding(mut self, permit: FramePermit) -> Self {
        self.1 = permit;
        self
    }

    /// Both frames, to be queued and written as one.
    pub fn followed_by(mut self, next: Self) -> Self {
        self.0.extend(next.0);
        self
    }

    pub fn signal(kind: Kind) -> Self {
        Self::new(kind, 0, &())
    }

    pub fn body_bytes(&self) -> usize {
        self.0.len() - HEADER_BYTES
    }

    pub fn within(self, limit: usize) -> Result<Self, Error> {
        let bytes = self.body_bytes();
        if bytes <= limit { Ok(self) } else { Err(Error::TooLarge { bytes, limit }) }
    }

    /// For a connection that has no [`Outbox`].
    pub async fn write_to(&self, stream: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        stream.write_all(&self.0).await?;
        stream.flush().await
    }

    pub fn cost(&self) -> u32 {
        (self.0.len() + OVERHEAD_BYTES) as u32
    }
}

type Writer = BufWriter<Box<dyn AsyncWrite + Send + Unpin>>;

/// Frames on their way out, bounded by their bytes.
#[derive(Clone)]
pub struct Outbox {
    space: Arc<Semaphore>,
    frames: mpsc::UnboundedSender<(Frame, OwnedSemaphorePermit)>,
    idle_writer: Arc<IdleWriter>,
}

/// The task that writes an [`Outbox`]'s frames to the socket.
pub struct OutboxWriter {
    frames: mpsc::UnboundedReceiver<(Frame, OwnedSemaphorePermit)>,
    idle_writer: Arc<IdleWriter>,
}

/// Holds the socket while the [`OutboxWriter`] is idle, so that a sender can write directly. Waking the task would take
/// longer than the write.
#[derive(Default)]
struct IdleWriter {
    writer: Mutex<Option<Writer>>,
    /// Frames that were queued, and are not yet in the writer.
    queued: AtomicUsize,
    needs_flush: Notify,
}

impl Outbox {
    pub fn new(max_frame_bytes: usize) -> (Self, OutboxWriter) {
        let ((frames, receiver), idle_writer) = (mpsc::unbounded_channel(), Arc::<IdleWriter>::default());
        let space = Arc::new(Semaphore::new(max_frame_bytes + SPARE_QUEUE_BYTES));
        (
            Self { space, frames, idle_writer: idle_writer.clone() },
            OutboxWriter { frames: receiver, idle_writer },
        )
    }

    /// Waits for room. The frame is dropped if the connection has ended.
    pub async fn push(&self, frame: Frame) {
        if let Ok(space) = self.space.clone().acquire_many_owned(frame.cost()).await {
            self.queue(frame, space);
        }
    }

    pub fn try_push(&self, frame: Frame) -> bool {
        let space = self.space.clone().try_acquire_many_owned(frame.cost());
        space.is_ok_and(|space| self.queue(frame, space))
    }

    /// Writes a small frame on this thread, if nothing else is queued or being written. It never blocks.
    pub fn try_write(&self, frame: &Frame) -> bool {
        let Some(mut idle) = self.idle_writer.writer.try_lock() else { return false };
        let fits = |writer: &&mut Writer| writer.buffer().len() + frame.0.len() < WRITER_BYTES;
        let Some(writer) = idle.as_mut().filter(fits).filter(|_| self.idle_writer.queued.load(SeqCst) == 0)
        else {
            return false;
        };
        let (mut writer, mut context) = (Pin::new(writer), Context::from_waker(Waker::noop()));
        let buffered = writer.as_mut().poll_write(&mut context, &frame.0);
        assert!(
            matches!(buffered, Poll::Ready(Ok(length)) if length == frame.0.len()),
            "the buffer had room"
        );
        SENT_BYTES.fetch_add(frame.0.len() as u64, Relaxed);
        if !matches!(writer.poll_flush(&mut context), Poll::Ready(Ok(()))) {
            self.idle_writer.needs_flush.notify_one();
        }
        true
    }

    fn queue(&self, frame: Frame, space: OwnedSemaphorePermit) -> bool {
        self.idle_writer.queued.fetch_add(1, SeqCst);
        self.frames.send((frame, space)).is_ok()
    }
}

impl OutboxWriter {
    /// Frames that are queued together share a TLS record and a system call.
    pub async fn write_to(mut self, stream: impl AsyncWrite + Send + Unpin + 'static) -> io::Result<()> {
        let mut writer: Writer = BufWriter::with_capacity(WRITER_BYTES, Box::new(stream));
        loop {
            *self.idle_writer.writer.lock() = Some(writer);
            let mut next = tokio::select! {
                biased;
                next = self.frames.recv() => match next {
                    None => return Ok(()),
                    next => next,
                },
                () = self.idle_writer.needs_flush.notified() => None,
            };
            writer = self.idle_writer.writer.lock().take().expect("only this task takes the writer");
            while let Some((frame, _space)) = next {
                writer.write_all(&frame.0).await?;
                SENT_BYTES.fetch_add(frame.0.len() as u64, Relaxed);
                self.idle_writer.queued.fetch_sub(1, SeqCst);
                next = self.frames.try_recv().ok();
            }
            writer.flush().await?;
        }
    }
}

impl Drop for OutboxWriter {
    /// The socket must close with its connection, though outboxes live on.
    fn drop(&mut self) {
        self.idle_writer.writer.lock().take();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_have_the_layout_that_earlier_releases_read() {
        use Kind::*;
        let kinds = [Request, Response, Busy, TooLarge, Message, Ping, Pong, Unsupported];
        for (byte, kind) in (0..).zip(kinds) {
            assert_eq!(Frame::new(kind, 9, &7).0, [1, 0, 0, 0, byte, 9, 0, 0, 0, 0, 0, 0, 0, 7]);
            assert_eq!(Kind::ALL[usize::from(byte)], kind);
        }
    }
}
