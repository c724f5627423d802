//! The chain protocol's messages between servers.
//!
//! Messages without data go over a control connection. A message with data has a lane to itself until the receiver
//! acknowledges it, so that it never queues behind another message that is waiting for memory.

use std::collections::{HashMap, HashSet};
use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_chain::{CopyScope, Envelope, Message};
use catena_chunks::{Error, Pinned};
use catena_types::{ChainVersion, ChunkId, Payload, Version};
use catena_wire::{Caller, Endpoint, Handler, Lane, LanePool, Peer, Role, Service, ThreadPool};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use super::ReplicaHandle;
use super::forward::{Forward, SendGuard, SendKey, Unsent};
use super::peer_data::PeerData;
use crate::budget::COPY_HOP;
use crate::congestion::Congestion;
use crate::link_permits::LinkPermit;
use crate::retransmissions::Retransmissions;
use crate::server::Server;
use crate::target::repair::RepairedChunk;

/// Each sender thread waits on one lane. With fewer threads than budgeted writes, the hops of a chain could deadlock.
const SENDER_THREADS: usize = 8192;
/// A send is abandoned after this long without progress. A slow send that makes progress is never abandoned.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(15);
/// How often a blocked sender checks for a new chain version, which ends the send and frees its memory.
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// The manager is told of a transfer that has taken this long, and for as long again after it was last seen waiting.
const LATE_AFTER: Duration = Duration::from_millis(500);

/// The control connection's service for protocol messages that carry no data. It has no calls.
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
            && let Some(handle) = self.find(envelope.to, envelope.chain, envelope.version)
        {
            if envelope.message.is_for_lease() {
                return handle.pass_to_lease(&envelope);
            }
            handle.send_keepalive(&envelope);
            if let Some(envelope) = handle.try_step(envelope) {
                handle.target.clone().post(handle, envelope);
            }
        }
    }
}

/// This server's connections to other storage servers, and its sends in progress. All its targets share them.
pub struct Peers {
    pub lanes: LanePool,
    pub congestion: Arc<Congestion>,
    endpoint: Endpoint,
    callers: Mutex<HashMap<SocketAddr, Caller<ChainService>>>,
    pub senders: Arc<ThreadPool>,
    pub sends_in_progress: Mutex<HashSet<SendKey>>,
    pub retransmissions: Retransmissions,
    /// When a transfer to each server was last found to be late.
    late: Mutex<HashMap<SocketAddr, Instant>>,
}

impl Peers {
    pub fn new(endpoint: &Endpoint, congestion: Congestion) -> Self {
        Self {
            lanes: LanePool::new(endpoint),
            congestion: congestion.into(),
            endpoint: endpoint.clone(),
            callers: Mutex::default(),
            senders: ThreadPool::at_default_priority("send", SENDER_THREADS),
            sends_in_progress: Mutex::default(),
            retransmissions: Retransmissions::default(),
            late: Mutex::default(),
        }
    }

    /// The servers that transfers are waiting for.
    pub fn late(&self) -> Vec<SocketAddr> {
        let mut late = self.late.lock();
        late.retain(|_, seen| seen.elapsed() < LATE_AFTER);
        late.keys().copied().collect()
    }

    fn record_if_late(&self, to: SocketAddr, began: Instant) {
        if began.elapsed() >= LATE_AFTER {
            self.late.lock().insert(to, Instant::now());
        }
    }

    pub fn caller(&self, to: SocketAddr) -> Caller<ChainService> {
        self.callers.lock().entry(to).or_insert_with(|| Caller::new(&self.endpoint, to)).clone()
    }
}

impl ReplicaHandle {
    fn pass_to_lease(self: &Arc<Self>, envelope: &Envelope) {
        if !self.target.has_failed()
            && let Some((to, answer)) = self.with_lease(|lease, now| lease.receive(envelope, now))
        {
            self.target.peers.send_small(to.address, &answer);
        }
    }

    /// A member reports a successor that does not answer its probes as partitioned. A slow disk or a busy processor
    /// must not look like a partition, so a probe gets a first answer here, before it waits in the target's input
    /// queue.
    fn send_keepalive(&self, envelope: &Envelope) {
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
        // A chain with too few copies blocks clients' writes, so its repair does not queue behind other chains'.
        let is_background = !urgent && self.chain().takes_writes();
        let workers =
            if is_background { &self.target.background_workers } else { &self.target.peers.senders };
        let Some(send_guard) = SendGuard::new(self, &envelope, version, is_background) else { return };
        workers.run(move || {
            let handle = send_guard.handle.clone();
            if handle.chain().version != envelope.version {
                return;
            }
            let Some(payload) = handle.read_for_copy(&mut envelope, chunk, &pinned) else { return };
            let peer_data =
                PeerData::new(envelope, COPY_HOP, is_background, &payload, handle.target.drive.check_kind());
            Forward::send_copy(send_guard, to, peer_data, payload);
        });
    }

    /// If the local copy is corrupt, sends the whole chunk as far as it can be repaired, and changes the envelope to
    /// say so.
    fn read_for_copy(&self, envelope: &mut Envelope, chunk: ChunkId, pinned: &Pinned) -> Option<Payload> {
        match (read_end_to_end(pinned, &envelope.copied_ranges()), &mut envelope.message) {
            (Err(Error::Corrupt), Message::Copy { scope, .. }) => {
                let RepairedChunk { copy, is_final, .. } = self.repair(chunk, pinned);
                let (lost_blocks, lost_checks) = copy.lost_blocks.into_iter().unzip();
                *scope = CopyScope::Whole { lost_blocks, lost_checksums: Vec::new(), lost_checks };
                is_final.then_some(copy.payload)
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
        permit: Option<LinkPermit<'_>>,
    ) -> io::Result<R> {
        let (lanes, began) = (&self.target.peers.lanes, Instant::now());
        let mut lane = match lanes.take_idle(to) {
            Some(lane) => lane,
            None => {
                let opening = lanes.open(to)?;
                loop {
                    match opening.wait(Instant::now() + CHECK_INTERVAL) {
                        Some(outcome) => break outcome?,
                        None => self.check_still_wanted(version, began)?,
                    }
                    self.target.peers.record_if_late(to, began);
                }
            }
        };
        headers(&mut lane)?;
        self.finish_exchange(lane, Unsent::all_of(payload), version, permit)
    }

    /// Sends what is left of an exchange, and waits for the reply.
    pub fn finish_exchange<R: DeserializeOwned>(
        &self,
        mut lane: Lane,
        mut unsent: Unsent,
        version: ChainVersion,
        permit: Option<LinkPermit<'_>>,
    ) -> io::Result<R> {
        let began = Instant::now();
        let mut progress = (0, began);
        let (peers, to) = (&self.target.peers, lane.peer().address);
        let mut check = |lane: &mut Lane| {
            peers.record_if_late(to, began);
            peers.retransmissions.count(to, lane);
            let acknowledged = lane.acknowledged_bytes();
            if acknowledged > progress.0 {
                progress = (acknowledged, Instant::now());
            }
            self.check_still_wanted(version, progress.1)
        };
        while !unsent.try_send(&mut lane)? {
            if !lane.writable_within(CHECK_INTERVAL) {
                check(&mut lane)?;
            }
        }
        drop(permit);
        loop {
            if lane.readable_within(CHECK_INTERVAL)
                && let Some(reply) = lane.try_receive()?
            {
                peers.retransmissions.count(to, &mut lane);
                peers.lanes.put(lane);
                return Ok(reply);
            }
            check(&mut lane)?;
        }
    }

    fn check_still_wanted(&self, version: ChainVersion, last_progress: Instant) -> io::Result<()> {
        let is_wanted = self.chain().version == version && last_progress.elapsed() < STALL_TIMEOUT;
        if is_wanted { Ok(()) } else { Err(io::ErrorKind::TimedOut.into()) }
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
    Ok(Payload::checksummed(0, bytes.into()))
}
