//! The serving end of a control connection.
//!
//! The reader never waits for a handler, so pings are answered for as long as the process runs. Anything
//! malformed ends the connection that it came on, and nothing else. A later release's request is answered with
//! [`Kind::Unsupported`], and its one-way message is dropped.

use std::io;
use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Duration;

use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, ReadHalf};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};

use super::frame::{Frame, FrameHeader, Kind, Outbox};
use super::frame_budget::{FrameBudget, FramePermit};
use super::{Handler, MAX_CALLS, Service};
use crate::Peer;
use crate::encoding::{DecodeError, decode};
use crate::endpoint::tune_for_control;
use crate::error::malformed;
use crate::handshake::{Stream, warn_at_intervals};

/// Frames above this size draw on a budget that connections share, until they have been handled.
pub const LARGE_FRAME_BYTES: usize = 64 << 10;
/// The memory that a listener allows for the large frames of all unlimited credentials, and again for those of each
/// limited credentials file.
pub const LARGE_FRAME_BUDGET_BYTES: usize = 256 << 20;
/// The unsent replies that a connection with limited credentials may have without drawing on their budget.
const OWN_REPLY_BYTES: usize = 256 << 10;
/// What a call in progress counts as, besides its request: its task, and what its handler keeps.
const CALL_BYTES: usize = 4 << 10;
/// The calls in progress that a connection with limited credentials may have without drawing on their budget. So a host with
/// few calls waiting can renew its leases whatever others do.
const OWN_CALL_BYTES: usize = 8 * CALL_BYTES;
const LARGE_FRAME_TIMEOUT: Duration = Duration::from_secs(20);
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(200);

pub struct Dispatcher<S, H> {
    handler: Arc<H>,
    budget: Arc<FrameBudget>,
    reply_budget: Arc<FrameBudget>,
    call_budget: Arc<FrameBudget>,
    service: PhantomData<S>,
}

impl<S, H> Clone for Dispatcher<S, H> {
    fn clone(&self) -> Self {
        let [budget, reply_budget, call_budget] =
            [&self.budget, &self.reply_budget, &self.call_budget].map(Arc::clone);
        Self { handler: self.handler.clone(), budget, reply_budget, call_budget, service: PhantomData }
    }
}

/// A call's place among its connection's calls, and its memory.
type CallPermit = (OwnedSemaphorePermit, FramePermit);

struct Body {
    bytes: Vec<u8>,
    budget: FramePermit,
}

/// One connection's replies. Its peer decides how long they stay in memory, so those for limited credentials are counted.
struct Replies {
    outbox: Outbox,
    own: Arc<Semaphore>,
    budget: Arc<FrameBudget>,
    /// A reply has been dropped, so the connection must end.
    overflowed: Notify,
}

impl Replies {
    async fn send(&self, peer: &Peer, frame: Frame) {
        let Some(id) = peer.limited_id() else { return self.outbox.push(frame).await };
        match self.budget.try_take(&self.own, id, frame.cost() as usize) {
            Some(permit) => self.outbox.push(frame.holding(permit)).await,
            None => {
                warn_at_intervals(&format_args!("credentials {id} have too many unread replies"));
                self.overflowed.notify_one();
            }
        }
    }
}

impl<S: Service, H: Handler<S>> Dispatcher<S, H> {
    pub fn new(handler: Arc<H>) -> Self {
        let budget = || FrameBudget::new(LARGE_FRAME_BUDGET_BYTES.max(S::MAX_FRAME_BYTES)).into();
        Self {
            handler,
            budget: budget(),
            reply_budget: budget(),
            call_budget: budget(),
            service: PhantomData,
        }
    }

    pub async fn serve(self, stream: Stream, peer: Peer) {
        tune_for_control(&stream.get_ref().0.0);
        let (reader, writer) = tokio::io::split(stream);
        let (outbox, outbox_writer) = Outbox::new(S::MAX_FRAME_BYTES);
        let (own, budget) = (Semaphore::new(OWN_REPLY_BYTES).into(), self.reply_budget.clone());
        let replies = Arc::new(Replies { outbox, own, budget, overflowed: Notify::new() });
        let outcome = tokio::select! {
            outcome = self.read(reader, peer, &replies) => outcome,
            () = replies.overflowed.notified() => Ok(()),
            outcome = outbox_writer.write_to(writer) => outcome,
        };
        if let Err(error) = outcome
            && error.kind() == io::ErrorKind::InvalidData
        {
            tracing::warn!(peer = %peer.address, %error, "closed a connection that broke the protocol");
        }
    }

    async fn read(&self, mut stream: ReadHalf<Stream>, peer: Peer, replies: &Arc<Replies>) -> io::Result<()> {
        let ([calls, own], outbox) =
            ([MAX_CALLS, OWN_CALL_BYTES].map(Semaphore::new).map(Arc::new), &replies.outbox);
        let admit = |length: usize| -> Option<CallPermit> {
            let call = calls.clone().try_acquire_owned().ok()?;
            // A large frame has drawn on another budget.
            let bytes = CALL_BYTES + if length <= LARGE_FRAME_BYTES { length } else { 0 };
            let Some(id) = peer.limited_id() else { return Some((call, FramePermit::default())) };
            Some((call, self.call_budget.try_take(&own, id, bytes)?))
        };
        let mut last_request = None;
        loop {
            let header = FrameHeader::read(&mut stream, S::MAX_FRAME_BYTES).await.inspect_err(|error| {
                if let Some(request) = last_request.take_if(|_| error.kind() == io::ErrorKind::UnexpectedEof)
                {
                    tokio::spawn(self.handler.clone().call(peer, request));
                }
            })?;
            let body = self.read_body(&mut stream, &peer, header.length, outbox).await?;
            match header.kind {
                Kind::Ping => _ = outbox.try_push(Frame::signal(Kind::Pong)),
                Kind::Message => {
                    if let Some(message) = decode_if_supported(&body.bytes, &peer)? {
                        self.handler.message(peer, message);
                    }
                }
                Kind::Request => match admit(header.length) {
                    Some(permit) => match decode_if_supported(&body.bytes, &peer)? {
                        Some(request) => {
                            self.start_call(peer, header.call, request, body.budget, permit, replies.clone())
                        }
                        None => outbox.push(Frame::new(Kind::Unsupported, header.call, &())).await,
                    },
                    None => outbox.push(Frame::new(Kind::Busy, header.call, &())).await,
                },
                Kind::LastRequest if header.length <= CALL_BYTES => {
                    last_request = decode_if_supported::<S::Request>(&body.bytes, &peer)?
                }
                kind => return Err(malformed(format!("a caller sent a {kind:?} frame"))),
            }
        }
    }

    async fn read_body(
        &self,
        stream: &mut ReadHalf<Stream>,
        peer: &Peer,
        length: usize,
        outbox: &Outbox,
    ) -> io::Result<Body> {
        let mut read = async |budget| {
            let mut bytes = vec![0; length];
            stream.read_exact(&mut bytes).await.map(|_| Body { bytes, budget })
        };
        if length <= LARGE_FRAME_BYTES {
            return read(FramePermit::default()).await;
        }
        let read_within_budget = async {
            let budget = self.budget.take(peer, length).await;
            timeout(LARGE_FRAME_TIMEOUT, read(budget)).await?
        };
        // The caller's pings are stuck behind this frame, so send pongs unasked to show that we are alive.
        let mut read_within_budget = std::pin::pin!(read_within_budget);
        loop {
            tokio::select! {
                body = &mut read_within_budget => return body,
                () = sleep(KEEPALIVE_INTERVAL) => outbox.try_push(Frame::signal(Kind::Pong)),
            };
        }
    }

    fn start_call(
        &self,
        peer: Peer,
        call: u64,
        request: S::Request,
        budget: FramePermit,
        permit: CallPermit,
        replies: Arc<Replies>,
    ) {
        let handler = self.handler.clone();
        tokio::spawn(async move {
            let mut frame = Frame::new(Kind::Response, call, &handler.call(peer, request).await);
            drop(budget);
            if frame.body_bytes() > S::MAX_FRAME_BYTES {
                frame = Frame::new(Kind::TooLarge, call, &frame.body_bytes());
            }
            replies.send(&peer, frame).await;
            drop(permit);
        });
    }
}

/// `None` for a message that only a later release knows.
fn decode_if_supported<T: DeserializeOwned>(bytes: &[u8], peer: &Peer) -> io::Result<Option<T>> {
    match decode(bytes) {
        Ok(message) => Ok(Some(message)),
        Err(error @ DecodeError::Unsupported(_)) => {
            warn_at_intervals(&format_args!("{} sent {error}", peer.address));
            Ok(None)
        }
        Err(error) => Err(error.into()),
    }
}
