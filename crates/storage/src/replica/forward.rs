//! One parcel's way to another member, from the decision to send it until its receipt.
//!
//! Invariants:
//! - The same bytes are on their way to the same member at most once.
//! - So whoever holds a [`Transit`] must soon finish it or hand it over: until then a lost parcel is not sent again.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_chain::{Envelope, Message};
use catena_types::{ChainId, ChainVersion, Payload, TargetId, Version};
use catena_wire::Lane;
use catena_wire::storage::Request;

use crate::link_turns::needs_turn;
use crate::parcel::{Origin, Parcel, Receipt};
use crate::peers::Peers;
use crate::slot::Slot;

/// The protocol sends no quicker one again in any case.
const SLOW_PARCEL: Duration = Duration::from_millis(400);
const LONGEST_LINGER: Duration = Duration::from_secs(2);

/// A parcel that is to be sent.
pub struct Forward {
    under_way: UnderWay,
    to: SocketAddr,
    parcel: Parcel,
    payload: Payload,
}

impl Forward {
    /// For a staged write that goes on to the successor. Nothing, if it is on its way already.
    pub fn new(
        slot: &Arc<Slot>,
        to: SocketAddr,
        hop: u8,
        origin: Origin,
        envelope: Envelope,
        payload: Payload,
    ) -> Option<Self> {
        let Message::Stage(stage) = &envelope.message else { return None };
        let under_way = UnderWay::new(slot, &envelope, stage.state.version, false)?;
        Some(Self {
            under_way,
            to,
            parcel: Parcel { origin, ..Parcel::new(envelope, hop, false, &payload) },
            payload,
        })
    }

    /// Sends a joiner's copy from this thread.
    pub fn ship_copy(under_way: UnderWay, to: SocketAddr, parcel: Parcel, payload: Payload) {
        Self { under_way, to, parcel, payload }.ship();
    }

    pub fn hand_over(self) {
        self.peers().clone().senders.run(move || UnderWay::linger(|| self.ship()));
    }

    /// Sends it from this thread if that takes no waiting. Otherwise it is handed over.
    pub fn start(self) -> Option<Transit> {
        let idle = if self.needs_turn() { None } else { self.peers().lanes.take_idle(self.to) };
        let Some(mut lane) = idle else {
            self.hand_over();
            return None;
        };
        let mut unsent = &self.payload.bytes()[..];
        let outcome = self.queue_headers(&mut lane).and_then(|()| lane.try_lend(&mut unsent));
        let is_sent = outcome.inspect_err(|error| self.note_loss(error)).ok()?;
        let transit = Transit { lane, unsent_bytes: unsent.len(), forward: self };
        if !is_sent {
            transit.hand_over();
            return None;
        }
        Some(transit)
    }

    /// Gives back its mark if the parcel was received.
    fn ship(self) -> Option<UnderWay> {
        let _bulk = catena_wire::Bulk::for_bytes(self.payload.bytes().len());
        let (slot, version) = (&self.under_way.slot, self.parcel.envelope.version);
        let headers = |lane: &mut Lane| self.queue_headers(lane);
        let turn =
            self.peers().congestion.outbound.take(|| self.needs_turn() && slot.chain().version == version);
        let receipt = slot.exchange(self.to, version, headers, &self.payload, turn);
        self.end(receipt)
    }

    fn needs_turn(&self) -> bool {
        needs_turn(self.payload.bytes().len(), self.parcel.origin, &self.peers().congestion)
    }

    fn end(self, receipt: io::Result<Receipt>) -> Option<UnderWay> {
        receipt.inspect_err(|error| self.note_loss(error)).ok().map(|_| self.under_way)
    }

    fn queue_headers(&self, lane: &mut Lane) -> io::Result<()> {
        lane.queue(&Request::Peer).and_then(|()| lane.queue(&self.parcel))
    }

    fn note_loss(&self, error: &io::Error) {
        tracing::debug!(to = %self.to, %error, chain = %self.under_way.slot.id, "a parcel was lost");
        self.peers().lanes.close_idle(self.to);
    }

    fn peers(&self) -> &Arc<Peers> {
        &self.under_way.slot.target.peers
    }
}

/// A parcel that has a lane, and no receipt yet.
#[must_use]
pub struct Transit {
    forward: Forward,
    lane: Lane,
    unsent_bytes: usize,
}

impl Transit {
    /// Takes the receipt if it comes in time. Otherwise another thread waits for it.
    pub fn finish_within(mut self, limit: Duration) {
        if self.lane.readable_within(limit) { drop(self.finish()) } else { self.hand_over() }
    }

    fn hand_over(self) {
        self.forward.peers().clone().senders.run(move || UnderWay::linger(|| self.finish()));
    }

    fn finish(self) -> Option<UnderWay> {
        let Self { forward, lane, unsent_bytes } = self;
        let _bulk = catena_wire::Bulk::for_bytes(unsent_bytes);
        let (bytes, version) = (forward.payload.bytes(), forward.parcel.envelope.version);
        let unsent = &bytes[bytes.len() - unsent_bytes..];
        let receipt = forward.under_way.slot.conclude(lane, unsent, version, None);
        forward.end(receipt)
    }
}

/// The protocol repeats itself when an answer is slow. Bytes that are still on their way are not sent again.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Shipment {
    to: TargetId,
    chain: (ChainId, ChainVersion),
    version: Version,
    is_background: bool,
}

/// Keeps a shipment from being sent again.
pub struct UnderWay {
    pub slot: Arc<Slot>,
    shipment: Shipment,
}

impl UnderWay {
    pub fn new(slot: &Arc<Slot>, envelope: &Envelope, version: Version, is_background: bool) -> Option<Self> {
        let chain = (envelope.chain, envelope.version);
        let shipment = Shipment { to: envelope.to, chain, version, is_background };
        let is_new = slot.target.peers.under_way.lock().insert(shipment.clone());
        is_new.then(|| Self { slot: slot.clone(), shipment })
    }

    /// All the while that a slow parcel travelled, the receiver called it missing, and the last such words can
    /// arrive after its receipt. So it counts as under way for a while longer, or it would be sent again.
    fn linger(send: impl FnOnce() -> Option<Self>) {
        let began = Instant::now();
        if let Some(_received) = send().filter(|_| began.elapsed() >= SLOW_PARCEL) {
            std::thread::sleep(began.elapsed().min(LONGEST_LINGER));
        }
    }
}

impl Drop for UnderWay {
    fn drop(&mut self) {
        self.slot.target.peers.under_way.lock().remove(&self.shipment);
    }
}
