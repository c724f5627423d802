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
use crate::parcel::{Parcel, Receipt};
use crate::repair::Salvage;
use crate::server::Server;
use crate::slot::Slot;
use crate::workers::Workers;

/// Each waits on one lane. Fewer than there are budgeted writes would let hops wait for each other.
const SENDER_THREADS: usize = 8192;
const LONGEST_SEND: Duration = Duration::from_secs(15);
/// How often a sender that is stuck looks whether the chain has moved on, and its memory can be freed.
const PATIENCE: Duration = Duration::from_millis(50);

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
            slot.target.clone().post(slot, envelope);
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

    /// Sends a staged write on to the successor.
    pub fn forward(self: &Arc<Self>, to: SocketAddr, hop: u8, envelope: Envelope, payload: Payload) {
        let Message::Stage(stage) = &envelope.message else { return };
        let shipment = Shipment::new(&envelope, stage.state.version, false);
        self.dispatch(&self.target.peers.senders, shipment, move |slot| {
            slot.ship(to, Parcel::new(envelope, hop, false, &payload), &payload);
        });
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
        self.dispatch(workers, Shipment::new(&envelope, version, is_background), move |slot| {
            let turn = is_background.then(|| slot.target.yield_to_clients());
            if slot.chain().version != envelope.version {
                return;
            }
            let Some(payload) = slot.read_for_copy(&mut envelope, chunk, version, &pinned) else { return };
            drop(turn);
            slot.ship(to, Parcel::new(envelope, COPY_HOP, is_background, &payload), &payload);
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

    fn dispatch(
        self: &Arc<Self>,
        workers: &Workers,
        shipment: Shipment,
        job: impl FnOnce(&Self) + Send + 'static,
    ) {
        if self.target.peers.under_way.lock().insert(shipment.clone()) {
            let slot = self.clone();
            workers.run(move || {
                job(&slot);
                slot.target.peers.under_way.lock().remove(&shipment);
            });
        }
    }

    fn ship(&self, to: SocketAddr, parcel: Parcel, payload: &Payload) {
        let _bulk = catena_wire::Bulk::for_bytes(payload.bytes().len());
        let headers = |lane: &mut Lane| lane.queue(&Request::Peer).and_then(|()| lane.queue(&parcel));
        if let Err(error) = self.exchange::<Receipt>(to, parcel.envelope.version, headers, payload) {
            tracing::debug!(%to, %error, chain = %self.id, "a parcel was lost");
            self.target.peers.lanes.close_idle(to);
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
        let still_wanted = || {
            let is_wanted = self.chain().version == version && began.elapsed() < LONGEST_SEND;
            if is_wanted { Ok(()) } else { Err(io::Error::from(io::ErrorKind::TimedOut)) }
        };
        let mut lane = match lanes.take_idle(to) {
            Some(lane) => lane,
            None => {
                let opening = lanes.open(to)?;
                loop {
                    match opening.wait(Instant::now() + PATIENCE) {
                        Some(outcome) => break outcome?,
                        None => still_wanted()?,
                    }
                }
            }
        };
        headers(&mut lane)?;
        let mut bytes = &payload.bytes()[..];
        while !lane.try_lend(&mut bytes)? {
            if !lane.writable_within(PATIENCE) {
                still_wanted()?;
            }
        }
        loop {
            if lane.readable_within(PATIENCE)
                && let Some(reply) = lane.try_receive()?
            {
                lanes.put(lane);
                return Ok(reply);
            }
            still_wanted()?;
        }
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
        let charge = slot.target.budget(hop).take(length).ok_or(io::ErrorKind::TimedOut)?;
        let payload =
            budget::receive(lane, (offset, length), &checksums, charge)?.map_err(io::Error::other)?;
        let turn = is_background.then(|| slot.target.yield_to_clients());
        let prepared = match &envelope.message {
            Message::Stage(stage) => slot.prepare(stage.chunk, stage.patch),
            _ => None,
        };
        slot.step_with(prepared, Event::Peer { envelope, payload });
        drop(turn);
        lane.set_deadline(Instant::now() + LONGEST_SEND);
        lane.send(&Receipt::Received)
    }
}

impl Parcel {
    fn new(envelope: Envelope, hop: u8, is_background: bool, payload: &Payload) -> Self {
        let (offset, length) = (payload.offset(), payload.bytes().len() as u32);
        Self { envelope, hop, is_background, offset, length, checksums: payload.checksums().to_vec() }
    }
}

impl Shipment {
    fn new(envelope: &Envelope, version: Version, is_background: bool) -> Self {
        Self { to: envelope.to, chain: (envelope.chain, envelope.version), version, is_background }
    }
}
