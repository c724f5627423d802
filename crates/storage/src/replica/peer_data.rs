//! What storage servers send each other on lanes.

use catena_chain::Envelope;
use catena_chunks::Class;
use catena_types::{CheckKind, ChunkId, Payload};
use catena_wire::storage::Route;
use catena_wire::{Peer, Role};
use serde::{Deserialize, Serialize};

/// Who began a write. It travels down the chain, so that every member puts the write in the same class.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    #[default]
    Client,
    /// Meta writes the appends to shared files in batches. Every appender waits for a batch, whatever its size.
    Meta,
}

impl Origin {
    /// A client's write that another member relays counts as meta's, since both come with a server's credentials.
    pub fn of(sender: &Peer) -> Self {
        if sender.role == Role::Server { Self::Meta } else { Self::Client }
    }

    pub fn class(self, bytes: u32) -> Class {
        if self == Self::Meta { Class::SmallWrite } else { Class::of_write(bytes) }
    }
}

/// The header of a protocol message that carries data. On a lane it follows `Request::Peer`, and the bytes follow it.
#[derive(Serialize, Deserialize)]
pub struct PeerData {
    pub envelope: Envelope,
    pub hop: u8,
    /// Protocol version 10 lets such a copy wait for a gap between clients' requests.
    pub is_background: bool,
    pub origin: Origin,
    pub offset: u32,
    pub length: u32,
    /// Before format level 5, in place of `checks`.
    pub checksums: Vec<u32>,
    #[serde(default)]
    pub checks: Vec<u64>,
}

impl PeerData {
    pub fn new(envelope: Envelope, hop: u8, is_background: bool, payload: &Payload, kind: CheckKind) -> Self {
        let (checksums, checks) = payload.checks(kind, envelope.chunk_of_payload()).into_fields();
        let (offset, length) = (payload.offset(), payload.bytes().len() as u32);
        Self { envelope, hop, is_background, origin: Origin::Client, offset, length, checksums, checks }
    }

    pub fn route(&self) -> Route {
        route_of(&self.envelope)
    }
}

pub fn route_of(envelope: &Envelope) -> Route {
    Route { chain: envelope.chain, version: envelope.version, target: envelope.to }
}

/// The header of a write that is cut through. On a lane it follows `Request::PeerBytes`. Then come the
/// bytes, and last the [`Envelope`] of their `Stage`.
#[derive(Serialize, Deserialize)]
pub struct PeerBytes {
    pub route: Route,
    pub hop: u8,
    pub origin: Origin,
    pub chunk: ChunkId,
    pub offset: u32,
    pub length: u32,
    /// Before format level 5, in place of `checks`.
    pub checksums: Vec<u32>,
    pub checks: Vec<u64>,
}

/// The reply to [`PeerData`] or [`PeerBytes`]. It says that the bytes arrived, not that they are durable.
#[derive(Serialize, Deserialize)]
pub enum PeerAck {
    Received,
}
