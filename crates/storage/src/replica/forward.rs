//! Sends one data message to another member, and waits for its acknowledgement.
//!
//! Invariants:
//! - At most one send of the same bytes to the same member is in progress.
//! - The holder of an [`InFlight`] must therefore soon finish it or pass it to a sender thread. Until then, a lost
//!   message cannot be sent again.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use catena_chain::{Envelope, Message};
use catena_types::{ChainId, ChainVersion, Payload, TargetId, Version};
use catena_wire::Lane;
use catena_wire::storage::Request;

use super::ReplicaHandle;
use super::cut_through::CutThrough;
use super::peer_data::{Origin, PeerAck, PeerData};
use super::peers::Peers;
use crate::link_permits::needs_permit;

/// The protocol never resends sooner than this, so a quicker send needs no resend delay.
const SLOW_SEND: Duration = Duration::from_millis(400);
const MAX_RESEND_DELAY: Duration = Duration::from_secs(2);

/// A data message that is to be sent.
pub struct Forward {
    send_guard: SendGuard,
    to: SocketAddr,
    peer_data: PeerData,
    payload: Payload,
}

impl Forward {
    /// Prepares to forward a write to the successor, which is at `place` in the chain. Returns `None` if the same send is
    /// already in progress.
    pub fn new(
        handle: &Arc<ReplicaHandle>,
        to: SocketAddr,
        place: u8,
        origin: Origin,
        envelope: Envelope,
        payload: Payload,
    ) -> Option<Self> {
        let Message::Stage(stage) = &envelope.message else { return None };
        let send_guard = SendGuard::new(handle, &envelope, stage.state.version, false)?;
        let hop = handle.held_hops.next_hop(stage.state.version, place);
        Some(Self {
            send_guard,
            to,
            peer_data: PeerData {
                origin,
                ..PeerData::new(envelope, hop, false, &payload, handle.target.drive.check_kind())
            },
            payload,
        })
    }

    /// Sends a joiner's copy from this thread.
    pub fn send_copy(send_guard: SendGuard, to: SocketAddr, peer_data: PeerData, payload: Payload) {
        Self { send_guard, to, peer_data, payload }.send_blocking();
    }

    pub fn send_in_background(self) {
        self.peers().clone().senders.run(move || SendGuard::with_resend_delay(|| self.send_blocking()));
    }

    /// Sends from this thread if that needs no waiting. Otherwise passes the send to a sender thread, and returns
    /// `None`.
    pub fn start(self) -> Option<InFlight> {
        let idle = if self.needs_permit() { None } else { self.peers().lanes.take_idle(self.to) };
        let Some(mut lane) = idle else {
            self.send_in_background();
            return None;
        };
        self.queue_headers(&mut lane).inspect_err(|error| self.handle_loss(error)).ok()?;
        InFlight { lane, unsent: Unsent::all_of(&self.payload), forward: self }.start()
    }

    /// Takes over the lane on which this write's bytes have begun to go, if there is one.
    pub fn continue_from(self, cut_through: &mut CutThrough) -> Forwarding {
        let Some((lane, sent_bytes)) = cut_through.take_lane(&self.peer_data, &self.payload) else {
            return Forwarding::Whole(self.into());
        };
        let (bytes, message) =
            (self.payload.bytes().slice(sent_bytes..), Some(self.peer_data.envelope.clone()));
        Forwarding::Begun(InFlight { lane, unsent: Unsent { bytes, message }, forward: self }.into())
    }

    /// Returns the send's guard if the receiver acknowledged the message.
    fn send_blocking(self) -> Option<SendGuard> {
        let _bulk = catena_wire::Bulk::for_bytes(self.payload.bytes().len());
        let (handle, version) = (&self.send_guard.handle, self.peer_data.envelope.version);
        let headers = |lane: &mut Lane| self.queue_headers(lane);
        let (chunk, chain, hop) = (self.peer_data.envelope.chunk_of_payload(), handle.id, self.peer_data.hop);
        catena_types::t!(chunk, chain, "f{hop}-begin");
        let congestion = &self.peers().congestion;
        let queued = congestion.queue.join(self.payload.bytes().len());
        let permit = congestion.outbound.take(|| self.needs_permit() && handle.chain().version == version);
        drop(queued);
        catena_types::t!(chunk, chain, "f{hop}-permit");
        let ack = handle.exchange(self.to, version, headers, &self.payload, permit);
        self.end(ack)
    }

    fn needs_permit(&self) -> bool {
        needs_permit(self.payload.bytes().len(), self.peer_data.origin, &self.peers().congestion)
    }

    fn end(self, ack: io::Result<PeerAck>) -> Option<SendGuard> {
        ack.inspect_err(|error| self.handle_loss(error)).ok().map(|_| self.send_guard)
    }

    fn queue_headers(&self, lane: &mut Lane) -> io::Result<()> {
        lane.queue(&Request::Peer).and_then(|()| lane.queue(&self.peer_data))
    }

    fn handle_loss(&self, error: &io::Error) {
        catena_types::t!(self.peer_data.envelope.chunk_of_payload(), self.send_guard.handle.id, "f{}-lost {error}", self.peer_data.hop);
        tracing::debug!(to = %self.to, %error, chain = %self.send_guard.handle.id, "data sent to a peer was lost");
        self.peers().lanes.close_idle(self.to);
    }

    fn peers(&self) -> &Arc<Peers> {
        &self.send_guard.handle.target.peers
    }
}

/// A data message, as the protocol's step leaves it.
pub enum Forwarding {
    Whole(Box<Forward>),
    Begun(Box<InFlight>),
}

/// What is left to send of a data message.
pub struct Unsent {
    bytes: Bytes,
    /// It follows bytes that were cut through.
    message: Option<Envelope>,
}

impl Unsent {
    pub fn all_of(payload: &Payload) -> Self {
        Self { bytes: payload.bytes().clone(), message: None }
    }

    /// Sends what fits. True once all has gone.
    pub fn try_send(&mut self, lane: &mut Lane) -> io::Result<bool> {
        while lane.try_lend(&mut self.bytes)? {
            let Some(message) = self.message.take() else { return Ok(true) };
            lane.queue(&message)?;
        }
        Ok(false)
    }
}

/// A data message that has a lane, and no acknowledgement yet.
#[must_use]
pub struct InFlight {
    forward: Forward,
    lane: Lane,
    unsent: Unsent,
}

impl InFlight {
    /// As [`Forward::start`].
    pub fn start(mut self) -> Option<Self> {
        if self.unsent.try_send(&mut self.lane).inspect_err(|error| self.forward.handle_loss(error)).ok()? {
            return Some(self);
        }
        self.send_in_background();
        None
    }

    /// Takes the acknowledgement if it comes in time. Otherwise another thread waits for it.
    pub fn finish_within(mut self, limit: Duration) {
        if self.lane.readable_within(limit) { drop(self.finish()) } else { self.send_in_background() }
    }

    fn send_in_background(self) {
        self.forward.peers().clone().senders.run(move || SendGuard::with_resend_delay(|| self.finish()));
    }

    fn finish(self) -> Option<SendGuard> {
        let Self { forward, lane, unsent } = self;
        let _bulk = catena_wire::Bulk::for_bytes(unsent.bytes.len());
        let version = forward.peer_data.envelope.version;
        let ack = forward.send_guard.handle.finish_exchange(lane, unsent, version, None);
        forward.end(ack)
    }
}

/// Identifies a send, so that the protocol's retries do not duplicate bytes that are still in transit.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct SendKey {
    to: TargetId,
    chain: (ChainId, ChainVersion),
    version: Version,
    is_background: bool,
}

/// While this exists, no other send with the same key can start.
pub struct SendGuard {
    pub handle: Arc<ReplicaHandle>,
    send_key: SendKey,
}

impl SendGuard {
    pub fn new(
        handle: &Arc<ReplicaHandle>,
        envelope: &Envelope,
        version: Version,
        is_background: bool,
    ) -> Option<Self> {
        let chain = (envelope.chain, envelope.version);
        let send_key = SendKey { to: envelope.to, chain, version, is_background };
        let is_new = handle.target.peers.sends_in_progress.lock().insert(send_key.clone());
        is_new.then(|| Self { handle: handle.clone(), send_key })
    }

    /// Runs `send`, and after a slow one keeps its guard for a while longer. The receiver answered `Missing` to every
    /// probe during the transfer. The last of those answers can arrive after the acknowledgement, and would cause a
    /// resend.
    fn with_resend_delay(send: impl FnOnce() -> Option<Self>) {
        let began = Instant::now();
        if let Some(_received) = send().filter(|_| began.elapsed() >= SLOW_SEND) {
            std::thread::sleep(began.elapsed().min(MAX_RESEND_DELAY));
        }
    }
}

impl Drop for SendGuard {
    fn drop(&mut self) {
        self.handle.target.peers.sends_in_progress.lock().remove(&self.send_key);
    }
}
