//! The boundary between a replica and whatever drives it.

use catena_types::{
    Chain, ChainVersion, ChunkId, ChunkState, Member, Moment, Patch, Payload, RangeDigest, Refusal, Version,
    Write,
};

use crate::{CopyScope, Envelope};

/// The driver's name for a client's request. Each gets exactly one answer, unless the chain is stuck.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// The part of the drive that answers at once, restricted to this chain. Whatever must wait for the
/// disk is an [`Action`]. If a lookup fails, the driver must drop the step's actions and the replica.
pub trait Index {
    /// The committed version.
    fn state(&mut self, chunk: ChunkId) -> Option<ChunkState>;

    /// Committed versions in the order of their chunks, tombstones included.
    fn list(&mut self, after: Option<ChunkId>, limit: usize) -> Vec<(ChunkId, Version)>;

    /// Digests of the first ranges of that listing that end above `after`. They only save work, so an index may offer
    /// few or none.
    fn digests(&mut self, _after: Option<ChunkId>, _limit: usize) -> Vec<RangeDigest> {
        Vec::new()
    }

    /// Sets room aside for the [`Action::Stage`] that follows in the same step.
    fn reserve(&mut self, chunk: ChunkId, patch: Patch) -> bool;

    /// Makes a durable staged version the committed one. After a crash it may be found staged again.
    fn commit(&mut self, chunk: ChunkId, version: Version);
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    /// From a grant. Versions older than the current one are ignored.
    Chain(Chain),
    /// From a grant, after its chains. It replaces the lease, so an earlier moment hands that back.
    Lease {
        until: Moment,
    },
    Read {
        ticket: Ticket,
        chain_version: ChainVersion,
        chunk: ChunkId,
    },
    Write {
        ticket: Ticket,
        chain_version: ChainVersion,
        write: Write,
        payload: Payload,
    },
    Peer {
        envelope: Envelope,
        payload: Payload,
    },
    /// An [`Action::Stage`] is durable.
    Staged {
        chunk: ChunkId,
    },
    /// An [`Action::Abort`] is durable.
    Aborted {
        chunk: ChunkId,
    },
    /// An [`Action::Install`] is durable, or found no room and changed nothing.
    Installed {
        chunk: ChunkId,
        fitted: bool,
    },
    /// Due every [`crate::TICK`].
    Tick,
}

/// A replica has at most one `Stage`, `Abort` or `Install` outstanding for each chunk.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// Answer a read with this version, committed or staged. Pin it before the replica's next step.
    Serve {
        ticket: Ticket,
        chunk: ChunkId,
        version: Version,
    },
    Written {
        ticket: Ticket,
        version: Version,
    },
    Refuse {
        ticket: Ticket,
        refusal: Refusal,
    },
    Send {
        to: Member,
        envelope: Envelope,
        payload: Payload,
    },
    /// Send a [`crate::Message::Copy`] with the verified bytes that its scope asks for, from this committed
    /// version. Pin it before the replica's next step.
    SendCopy {
        to: Member,
        envelope: Envelope,
        chunk: ChunkId,
        version: Version,
        urgent: bool,
    },
    Stage {
        chunk: ChunkId,
        state: ChunkState,
        patch: Patch,
        payload: Payload,
    },
    Abort {
        chunk: ChunkId,
        version: Version,
    },
    /// Atomically replace everything held of the chunk, staged or committed.
    Install {
        chunk: ChunkId,
        state: Option<ChunkState>,
        scope: CopyScope,
        payload: Payload,
    },
}
