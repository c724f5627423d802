//! One data message's way to another member, from the decision to send it until its acknowledgement.
//!
//! Invariants:
//! - The same bytes are on their way to the same member at most once.
//! - So whoever holds a [`InFlight`] must soon finish it or hand it over: until then a lost data message is not sent again.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_chain::{Envelope, Message};
use catena_types::{ChainId, ChainVersion, Payload, TargetId, Version};
use catena_wire::Lane;
use catena_wire::storage::Request;

use super::ReplicaHandle;
use super::peer_data::{Origin, PeerAck, PeerData};
use super::peers::Peers;
use crate::link_permits::needs_permit;

/// The protocol sends no quicker one again in any case.
const SLOW_SEND: Duration = Duration::from_millis(400);
const MAX_LINGER: Duration = Duration::from_secs(2);

/// A data message that is to be sent.
pub struct Forward {
    under_way: SendGuard,
    to: SocketAddr,
    peer_data: PeerData,
    payload: Payload,
}

impl Forward {
    /// For a staged write that goes on to the successor. Nothing, if it is on its way already.
    pub fn new(
        handle: &Arc<ReplicaHandle>,
        to: SocketAddr,
        hop: u8,
        origin: Origin,
        envelope: Envelope,
        payload: Payload,
    ) -> Option<Self> {
        let Message::Stage(stage) = &envelope.message else { return None };
        let under_way = SendGuard::new(handle, &envelope, stage.state.version, false)?;
        Some(Self {
            under_way,
            to,
            peer_data: PeerData { origin, ..PeerData::new(envelope, hop, false, &payload) },
            payload,
        })
    }

    /// Sends a joiner's copy from this thread.
    pub fn send_copy(under_way: SendGuard, to: SocketAddr, peer_data: PeerData, payload: Payload) {
        Self { under_way, to, peer_data, payload }.send_blocking();
    }

    pub fn hand_over(self) {
        self.peers().clone().senders.run(move || SendGuard::linger(|| self.send_blocking()));
    }

    /// Sends it from this thread if that takes no waiting. Otherwise it is handed over.
    pub fn start(self) -> Option<InFlight> {
        let idle = if self.needs_permit() { None } else { self.peers().lanes.take_idle(self.to) };
        let Some(mut lane) = idle else {
            self.hand_over();
            return None;
        };
        let mut unsent = &self.payload.bytes()[..];
        let outcome = self.queue_headers(&mut lane).and_then(|()| lane.try_lend(&mut unsent));
        let is_sent = outcome.inspect_err(|error| self.note_loss(error)).ok()?;
        let in_flight = InFlight { lane, unsent_bytes: unsent.len(), forward: self };
        if !is_sent {
            in_flight.hand_over();
            return None;
        }
        Some(in_flight)
    }

    /// Gives back its mark if the data message was received.
    fn send_blocking(self) -> Option<SendGuard> {
        let _bulk = catena_wire::Bulk::for_bytes(self.payload.bytes().len());
        let (handle, version) = (&self.under_way.handle, self.peer_data.envelope.version);
        let headers = |lane: &mut Lane| self.queue_headers(lane);
        let permit = self
            .peers()
            .congestion
            .outbound
            .take(|| self.needs_permit() && handle.chain().version == version);
        let ack = handle.exchange(self.to, version, headers, &self.payload, permit);
        self.end(ack)
    }

    fn needs_permit(&self) -> bool {
        needs_permit(self.payload.bytes().len(), self.peer_data.origin, &self.peers().congestion)
    }

    fn end(self, ack: io::Result<PeerAck>) -> Option<SendGuard> {
        ack.inspect_err(|error| self.note_loss(error)).ok().map(|_| self.under_way)
    }

    fn queue_headers(&self, lane: &mut Lane) -> io::Result<()> {
        lane.queue(&Request::Peer).and_then(|()| lane.queue(&self.peer_data))
    }

    fn note_loss(&self, error: &io::Error) {
        tracing::debug!(to = %self.to, %error, chain = %self.under_way.handle.id, "data sent to a peer was lost");
        self.peers().lanes.close_idle(self.to);
    }

    fn peers(&self) -> &Arc<Peers> {
        &self.under_way.handle.target.peers
    }
}

/// A data message that has a lane, and no acknowledgement yet.
#[must_use]
pub struct InFlight {
    forward: Forward,
    lane: Lane,
    unsent_bytes: usize,
}

impl InFlight {
    /// Takes the acknowledgement if it comes in time. Otherwise another thread waits for it.
    pub fn finish_within(mut self, limit: Duration) {
        if self.lane.readable_within(limit) { drop(self.finish()) } else { self.hand_over() }
    }

    fn hand_over(self) {
        self.forward.peers().clone().senders.run(move || SendGuard::linger(|| self.finish()));
    }

    fn finish(self) -> Option<SendGuard> {
        let Self { forward, lane, unsent_bytes } = self;
        let _bulk = catena_wire::Bulk::for_bytes(unsent_bytes);
        let (bytes, version) = (forward.payload.bytes(), forward.peer_data.envelope.version);
        let unsent = &bytes[bytes.len() - unsent_bytes..];
        let ack = forward.under_way.handle.conclude(lane, unsent, version, None);
        forward.end(ack)
    }
}

/// The protocol repeats itself when an answer is slow. Bytes that are still on their way are not sent again.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct SendKey {
    to: TargetId,
    chain: (ChainId, ChainVersion),
    version: Version,
    is_background: bool,
}

/// Keeps a shipment from being sent again.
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
        let is_new = handle.target.peers.under_way.lock().insert(send_key.clone());
        is_new.then(|| Self { handle: handle.clone(), send_key })
    }

    /// All the while that a slow data message travelled, the receiver called it missing, and the last such words can
    /// arrive after its acknowledgement. So it counts as under way for a while longer, or it would be sent again.
    fn linger(send: impl FnOnce() -> Option<Self>) {
        let began = Instant::now();
        if let Some(_received) = send().filter(|_| began.elapsed() >= SLOW_SEND) {
            std::thread::sleep(began.elapsed().min(MAX_LINGER));
        }
    }
}

impl Drop for SendGuard {
    fn drop(&mut self) {
        self.handle.target.peers.under_way.lock().remove(&self.send_key);
    }
}
