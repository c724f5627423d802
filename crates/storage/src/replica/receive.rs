//! Receives another member's data messages. Any error closes the lane, and the sender's next probe finds the message missing.

use std::io;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use catena_chain::{Envelope, Event, Message};
use catena_types::{CHUNK_BYTES, Checks};
use catena_wire::Lane;

use super::cut_through::CutThrough;
use super::peer_data::{PeerAck, PeerBytes, PeerData, route_of};
use super::peers::STALL_TIMEOUT;
use crate::budget;
use crate::server::Server;

/// A successor's acknowledgement is usually one hop behind our own sync. It is not worth holding a lane for longer.
const ACK_WAIT: Duration = Duration::from_millis(1);
/// Between a write's last byte and its message, the sender reserves space and takes its replica's lock. If its drive hangs
/// there, the bytes must not keep other writes out of this drive's memory.
const MESSAGE_WAIT: Duration = Duration::from_secs(1);

impl Server {
    pub fn receive_peer_data(&self, lane: &mut Lane) -> io::Result<()> {
        let PeerData { envelope, hop, is_background: _, origin, offset, length, checksums, checks } =
            lane.receive()?;
        let (route, chunk) = (route_of(&envelope), envelope.chunk_of_payload());
        let header = PeerBytes { route, hop, origin, chunk, offset, length, checksums, checks };
        self.receive(lane, header, Some(envelope))
    }

    pub fn receive_peer_bytes(&self, lane: &mut Lane) -> io::Result<()> {
        let header = lane.receive()?;
        self.receive(lane, header, None)
    }

    /// Without an `envelope`, that follows the bytes.
    fn receive(&self, lane: &mut Lane, header: PeerBytes, envelope: Option<Envelope>) -> io::Result<()> {
        let PeerBytes { route, hop, origin, chunk, offset, length, .. } = header;
        catena_types::t!(chunk, route.chain, "p{hop}-arrive {}", if envelope.is_none() { "cut" } else { "whole" });
        let handle = self.find(route.target, route.chain, route.version).filter(|_| length <= CHUNK_BYTES);
        let handle = handle.ok_or(io::ErrorKind::NotFound)?;
        let share = handle.target.shares.for_write(hop, origin.class(length));
        let _admitted = self.admission.admit(share, &lane.peer()).ok_or(io::ErrorKind::ResourceBusy)?;
        let budget = handle.target.budget(hop);
        let charge = budget.take(length, origin, &self.congestion).ok_or(io::ErrorKind::TimedOut)?;
        catena_types::t!(chunk, route.chain, "p{hop}-memory");
        let held_hop = Arc::new(OnceLock::new());
        let hold_hop = |envelope: &Envelope| {
            if let Message::Stage(stage) = &envelope.message {
                held_hop.get_or_init(|| handle.held_hops.hold(stage.state.version, hop));
            }
        };
        envelope.iter().for_each(hold_hop);

        let checks = Checks::from_fields(header.checksums.clone(), header.checks.clone());
        let mut cut_through =
            if envelope.is_none() { CutThrough::of(&handle, header) } else { CutThrough::default() };
        let memory = ((charge, held_hop.clone()), &[budget][..]);
        let forward = |arrived: &_| cut_through.advance(&handle, arrived);
        let payload =
            budget::receive(lane, (chunk, offset, length), &checks, memory, &self.congestion, forward)?
                .map_err(io::Error::other)?;
        lane.set_deadline(Instant::now() + self.congestion.scale_timeout(MESSAGE_WAIT));
        let envelope = envelope.map_or_else(|| lane.receive().inspect(hold_hop), Ok)?;
        drop(held_hop);
        catena_types::t!(chunk, route.chain, "p{hop}-received");
        if (route_of(&envelope), envelope.chunk_of_payload()) != (route, chunk) {
            return Err(io::Error::other("a message does not belong to the bytes before it"));
        }

        if let Message::Stage(stage) = &envelope.message {
            // The acknowledgement frees the lane for the next data message, so it waits until this thread is free too.
            let in_flight =
                handle.submit_stage(stage.chunk, stage.patch, envelope, payload, (origin, cut_through));
            in_flight.into_iter().for_each(|in_flight| in_flight.finish_within(ACK_WAIT));
        } else {
            handle.step(Event::Peer { envelope, payload });
        }
        lane.set_deadline(Instant::now() + STALL_TIMEOUT);
        lane.send(&PeerAck::Received)
    }
}
