//! The chain protocol's messages between servers.
//!
//! Small ones go over a control connection. Those with bytes each take a lane to themselves until the
//! receiver has given a receipt, so that none waits behind another that is waiting for memory.

use std::collections::{HashMap, HashSet};
use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_chain::{Envelope, Event, Message, Scope};
use catena_chunks::{Error, Pinned};
use catena_types::{CHUNK_BYTES, ChainId, ChainVersion, ChunkId, Payload, TargetId, Version};
use catena_wire::storage::Request;
use catena_wire::{Caller, Endpoint, Handler, Lane, LanePool, Peer, Role, Service};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use crate::budget::{self, COPY_HOP};
use crate::errands::Errands;
use crate::parcel::{Parcel, Receipt};
use crate::repair::Salvage;
use crate::server::Server;
use crate::slot::Slot;
use crate::workers::Workers;

/// Each waits on one lane. Fewer than there are budgeted writes would let hops wait for each other.
const SENDER_THREADS: usize = 8192;
/// A parcel that is moving, however slowly, is never given up.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(15);
/// How often a sender that is stuck looks whether the chain has moved on, and its memory can be freed.
const PATIENCE: Duration = Duration::from_millis(50);
/// The protocol sends no quicker one again in any case.
const SLOW_PARCEL: Duration = Duration::from_millis(400);
const LONGEST_LINGER: Duration = Duration::from_secs(2);
/// A successor's receipt is usually one hop behind our own sync. It is not worth holding a lane for longer.
const RECEIPT_WAIT: Duration = Duration::from_millis(1);

pub struct ChainService;

impl Service for ChainService {
    const NAME: &'static str = "storage";

    type Request = ();
    type Response = ();
    type Message = Envelope;
}

impl Handler<ChainService> for Server {
    async fn call(self: Arc<Self>, _: Peer, (): ()) {}

    fn message(&self, peer: Peer, envelope: Envelope) {
        if peer.role == Role::Server
            && let Some(slot) = self.find(envelope.to, envelope.chain, envelope.version)
        {
            slot.show_life(&envelope);
            if let Some(envelope) = slot.step_at_once(envelope) {
                slot.target.clone().post(slot, envelope);
            }
        }
    }
}

/// The protocol repeats itself when an answer is slow. Bytes that are still on their way are not sent again.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Shipment {
    to: TargetId,
    chain: (ChainId, ChainVersion),
    version: Version,
    is_background: bool,
}

/// Keeps a shipment from being sent again.
struct UnderWay {
    slot: Arc<Slot>,
    shipment: Shipment,
}

pub struct Peers {
    pub lanes: LanePool,
    endpoint: Endpoint,
    callers: Mutex<HashMap<SocketAddr, Caller<ChainService>>>,
    senders: Workers,
    under_way: Mutex<HashSet<Shipment>>,
}

impl Peers {
    pub fn new(endpoint: &Endpoint) -> Self {
        Self {
            lanes: LanePool::new(endpoint),
            endpoint: endpoint.clone(),
            callers: Mutex::default(),
            senders: Workers::new("send", SENDER_THREADS),
            under_way: Mutex::default(),
        }
    }

    pub fn send_small(&self, to: SocketAddr, envelope: &Envelope) {
        let caller = self.callers.lock().entry(to).or_insert_with(|| Caller::new(&self.endpoint, to)).clone();
        caller.send(envelope);
    }
}

impl Slot {
    /// A neighbour whose probes go unanswered is reported as cut off. So that a slow disk or a busy processor
    /// cannot be taken for that, a probe gets a first answer here, ahead of the target's mail.
    fn show_life(&self, envelope: &Envelope) {
        if matches!(envelope.message, Message::Probe { .. })
            && !self.target.is_hung()
            && let Some(asker) = self.chain().members.iter().find(|member| member.target == envelope.from)
        {
            let (from, to, message) = (envelope.to, envelope.from, Message::Working);
            self.target.peers.send_small(asker.address, &Envelope { from, to, message, ..*envelope });
        }
    }

    /// Sends the joiner a chunk, or what it lacks of one.
    pub fn send_copy(
        self: &Arc<Self>,
        to: SocketAddr,
        mut envelope: Envelope,
        chunk: ChunkId,
        version: Version,
        pinned: Pinned,
        urgent: bool,
    ) {
        // A chain that is short of copies may be holding writes back: its repair is a client's business.
        let is_background = !urgent && self.chain().takes_writes();
        let workers =
            if is_background { &self.target.background_workers } else { &self.target.peers.senders };
        let Some(under_way) = UnderWay::new(self, &envelope, version, is_background) else { return };
        workers.run(move || {
            let slot = under_way.slot.clone();
            let turn = is_background.then(|| slot.target.yield_to_clients());
            if slot.chain().version != envelope.version {
                return;
            }
            let Some(payload) = slot.read_for_copy(&mut envelope, chunk, version, &pinned) else { return };
            drop(turn);
            let parcel = Parcel::new(envelope, COPY_HOP, is_background, &payload);
            Forward { under_way, to, parcel, payload }.ship();
        });
    }

    /// If the copy here is corrupt, the envelope is changed to carry all that can be salvaged of the chunk.
    fn read_for_copy(
        &self,
        envelope: &mut Envelope,
        chunk: ChunkId,
        version: Version,
        pinned: &Pinned,
    ) -> Option<Payload> {
        match (read_end_to_end(pinned, &envelope.copied_ranges()), &mut envelope.message) {
            (Err(Error::Corrupt), Message::Copy { scope, .. }) => {
                let Salvage { payload, lost_blocks } = self.repair(chunk, version, pinned)?;
                *scope = Scope::Whole { lost_blocks };
                Some(payload)
            }
            (outcome, _) => self.target.check(outcome),
        }
    }

    /// Sends headers and bytes to another member and waits for its reply, for as long as `version` lasts.
    pub fn exchange<R: DeserializeOwned>(
        &self,
        to: SocketAddr,
        version: ChainVersion,
        headers: impl FnOnce(&mut Lane) -> io::Result<()>,
        payload: &Payload,
    ) -> io::Result<R> {
        let (lanes, began) = (&self.target.peers.lanes, Instant::now());
        let mut lane = match lanes.take_idle(to) {
            Some(lane) => lane,
            None => {
                let opening = lanes.open(to)?;
                loop {
                    match opening.wait(Instant::now() + PATIENCE) {
                        Some(outcome) => break outcome?,
                        None => self.check_still_wanted(version, began)?,
                    }
                }
            }
        };
        headers(&mut lane)?;
        self.conclude(lane, payload.bytes(), version)
    }

    /// Sends what is left of an exchange, and waits for the reply.
    fn conclude<R: DeserializeOwned>(
        &self,
        mut lane: Lane,
        mut bytes: &[u8],
        version: ChainVersion,
    ) -> io::Result<R> {
        let mut progress = (0, Instant::now());
        let mut check = |lane: &Lane| {
            let acknowledged = lane.acknowledged_bytes();
            if acknowledged > progress.0 {
                progress = (acknowledged, Instant::now());
            }
            self.check_still_wanted(version, progress.1)
        };
        while !lane.try_lend(&mut bytes)? {
            if !lane.writable_within(PATIENCE) {
                check(&lane)?;
            }
        }
        loop {
            if lane.readable_within(PATIENCE)
                && let Some(reply) = lane.try_receive()?
            {
                self.target.peers.lanes.put(lane);
                return Ok(reply);
            }
            check(&lane)?;
        }
    }

    fn check_still_wanted(&self, version: ChainVersion, last_progress: Instant) -> io::Result<()> {
        let is_wanted = self.chain().version == version && last_progress.elapsed() < LONGEST_STANDSTILL;
        if is_wanted { Ok(()) } else { Err(io::ErrorKind::TimedOut.into()) }
    }
}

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
        envelope: Envelope,
        payload: Payload,
    ) -> Option<Self> {
        let Message::Stage(stage) = &envelope.message else { return None };
        let under_way = UnderWay::new(slot, &envelope, stage.state.version, false)?;
        Some(Self { under_way, to, parcel: Parcel::new(envelope, hop, false, &payload), payload })
    }

    pub fn hand_over(self) {
        self.peers().clone().senders.run(move || UnderWay::linger(|| self.ship()));
    }

    /// Sends it from this thread if that takes no waiting. Otherwise it is handed over.
    pub fn start(self) -> Option<Transit> {
        let Some(mut lane) = self.peers().lanes.take_idle(self.to) else {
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
        let receipt = slot.exchange(self.to, version, headers, &self.payload);
        self.end(receipt)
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
        let receipt = forward.under_way.slot.conclude(lane, unsent, version);
        forward.end(receipt)
    }
}

fn read_end_to_end(pinned: &Pinned, ranges: &[Range<u32>]) -> Result<Payload, Error> {
    if ranges.first() == Some(&(0..pinned.length())) {
        return pinned.read(0..pinned.length());
    }
    let mut bytes = Vec::new();
    for range in ranges {
        let blocks = pinned.read(range.clone())?;
        bytes.extend_from_slice(&blocks.bytes()[(range.start - blocks.offset()) as usize..][..range.len()]);
    }
    Ok(Payload::seal(0, bytes.into()))
}

impl Server {
    /// Any error closes the lane, and the sender's next probe finds the parcel missing.
    pub fn receive_parcel(&self, lane: &mut Lane) -> io::Result<()> {
        let Parcel { envelope, hop, is_background, offset, length, checksums } = lane.receive()?;
        let slot = self.find(envelope.to, envelope.chain, envelope.version).filter(|_| length <= CHUNK_BYTES);
        let slot = slot.ok_or(io::ErrorKind::NotFound)?;
        let charge = slot.target.budget(hop).take(length, &self.congestion).ok_or(io::ErrorKind::TimedOut)?;
        let payload = budget::receive(lane, (offset, length), &checksums, charge, &self.congestion)?
            .map_err(io::Error::other)?;
        let turn = is_background.then(|| slot.target.yield_to_clients());
        let mut errands = match &envelope.message {
            Message::Stage(stage) => slot.prepare(stage.chunk, stage.patch),
            _ => Errands::default(),
        };
        slot.step_with(&mut errands, Event::Peer { envelope, payload });
        drop(turn);
        // The receipt frees the lane for the next parcel, so it waits until this thread is free too.
        errands.run(&slot).into_iter().for_each(|transit| transit.finish_within(RECEIPT_WAIT));
        lane.set_deadline(Instant::now() + LONGEST_STANDSTILL);
        lane.send(&Receipt::Received)
    }
}

impl Parcel {
    fn new(envelope: Envelope, hop: u8, is_background: bool, payload: &Payload) -> Self {
        let (offset, length) = (payload.offset(), payload.bytes().len() as u32);
        Self { envelope, hop, is_background, offset, length, checksums: payload.checksums().to_vec() }
    }
}

impl UnderWay {
    fn new(slot: &Arc<Slot>, envelope: &Envelope, version: Version, is_background: bool) -> Option<Self> {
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
