//! Cut-through: a large write's bytes go on to the successor while they are still arriving here.
//!
//! The head gives a write its version only once it has verified every byte. So the bytes travel first, behind a
//! [`PeerBytes`], and their `Stage` message follows them on the same lane. The protocol knows nothing of this.
//!
//! Invariants:
//! - The successor verifies the bytes itself, and uses none until the message has come. A lane that closes first has no effect.
//! - The message follows only the very bytes that the protocol sends with it, to the member that it names.
//! - Receiving never waits for the successor. If anything goes wrong, the write is forwarded whole, as any other is.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_types::{Feature, Filling, Payload};
use catena_wire::Lane;
use catena_wire::storage::{Request, Route};

use super::ReplicaHandle;
use super::peer_data::{PeerBytes, PeerData};
use crate::budget::RELAY_HOP;
use crate::link_permits::needs_permit;

/// Less than half of this would be copied.
const STEP_BYTES: usize = 256 << 10;
/// Callers wait for short writes and for meta's batches of appends, and on a full link each hop can take seconds.
const FULL_LINK_STEP_BYTES: usize = 16 << 10;
/// Each step wakes the successor. So bytes that arrive quickly are gathered, up to this many and for up to this long.
const MAX_GATHERED: (usize, Duration) = (1 << 20, Duration::from_micros(500));

/// One write's forwarding, from before its first byte arrives until the protocol has sent it on.
#[derive(Default)]
pub struct CutThrough(Option<Box<Transfer>>);

struct Transfer {
    to: std::net::SocketAddr,
    header: PeerBytes,
    /// `None` until the first step.
    lane: Option<Lane>,
    /// The address of the write's first byte.
    start: usize,
    sent_bytes: usize,
    /// How much had arrived at the last step.
    offered_bytes: usize,
    last_step: Instant,
    link_permit: Option<Arc<Instant>>,
}

impl CutThrough {
    /// For the bytes that are about to arrive at `handle`, as `arriving` describes them.
    pub fn of(handle: &ReplicaHandle, arriving: PeerBytes) -> Self {
        if catena_types::knob(11) || !handle.target.drive.format_level().allows(Feature::CutThrough) {
            return Self::default();
        }
        let chain = handle.chain();
        let mut from_here = chain.write_path().zip(0..).skip_while(|(it, _)| it.target != handle.target.id);
        let is_worthwhile = arriving.length as usize > step_bytes(handle);
        let successor = from_here.nth(1).filter(|_| is_worthwhile && chain.version == arriving.route.version);
        Self(successor.map(|(to, place)| {
            let route = Route { target: to.target, ..arriving.route };
            let hop = arriving.hop.saturating_add(1).max(place).min(RELAY_HOP - 1);
            let header = PeerBytes { route, hop, ..arriving };
            Box::new(Transfer {
                to: to.address,
                header,
                lane: None,
                start: 0,
                sent_bytes: 0,
                last_step: Instant::now(),
                offered_bytes: 0,
                link_permit: None,
            })
        }))
    }

    /// Sends on what has `arrived`, as far as that needs no waiting.
    pub fn advance(&mut self, handle: &ReplicaHandle, arrived: &Filling) {
        if self.0.as_mut().is_some_and(|transfer| transfer.advance(handle, arrived).is_err()) {
            *self = Self::default();
        }
    }

    /// If this has begun to send `payload` as `peer_data` describes it, returns the lane and how many bytes have gone.
    pub fn take_lane(&mut self, peer_data: &PeerData, payload: &Payload) -> Option<(Lane, usize)> {
        let Transfer { header, lane, start, sent_bytes, .. } = &mut **self.0.as_mut()?;
        let is_same = (header.route, header.hop) == (peer_data.route(), peer_data.hop)
            && (*start, header.length) == (payload.bytes().as_ptr().addr(), peer_data.length);
        Some((lane.take_if(|_| is_same)?, *sent_bytes))
    }
}

fn step_bytes(handle: &ReplicaHandle) -> usize {
    if handle.target.peers.congestion.is_link_full() { FULL_LINK_STEP_BYTES } else { STEP_BYTES }
}

impl Transfer {
    fn advance(&mut self, handle: &ReplicaHandle, arrived: &Filling) -> io::Result<()> {
        let (peers, PeerBytes { length, origin, .. }) = (&handle.target.peers, &self.header);
        // A write that must wait for a permit should not hold the successor's memory meanwhile.
        if self.link_permit.is_none() && needs_permit(*length as usize, *origin, &peers.congestion) {
            self.link_permit = Some(peers.congestion.outbound.try_join().ok_or(io::ErrorKind::ResourceBusy)?);
        }
        let gathered = arrived.filled().len() - self.offered_bytes;
        if gathered < step_bytes(handle)
            || gathered < MAX_GATHERED.0 && self.last_step.elapsed() < MAX_GATHERED.1
        {
            return Ok(());
        }
        self.last_step = Instant::now();
        (self.start, self.offered_bytes) = (arrived.filled().as_ptr().addr(), arrived.filled().len());
        let lane = match &mut self.lane {
            Some(lane) => lane,
            None => {
                let Some(mut lane) = peers.lanes.take_idle(self.to) else { return Ok(()) };
                lane.queue(&Request::PeerBytes).and_then(|()| lane.queue(&self.header))?;
                self.lane.insert(lane)
            }
        };
        let mut unsent = arrived.share().slice(self.sent_bytes..);
        lane.try_lend(&mut unsent)?;
        self.sent_bytes = self.offered_bytes - unsent.len();
        Ok(())
    }
}

impl Drop for Transfer {
    fn drop(&mut self) {
        self.lane.take().into_iter().for_each(Lane::abort);
    }
}
