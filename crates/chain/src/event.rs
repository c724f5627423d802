//! The boundary between a replica and whatever drives it.

use catena_types::{
    Chain, ChainVersion, ChunkId, ChunkState, Member, Moment, Patch, Payload, RangeDigest, Refusal, Version,
    Write,
};

use crate::{CopyScope, Envelope};

/// The driver's identifier for a client's request. Each request gets exactly one answer, unless the chain is stuck.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// The drive's index for this chain: the operations that the replica calls directly during a step. Anything that must
/// wait for a write to the disk is an [`Action`]. If a lookup fails, the driver must drop the step's actions and the
/// replica.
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

    /// Reserves space for the [`Action::Stage`] that follows in the same step. Returns false if the drive is full.
    fn reserve(&mut self, chunk: ChunkId, patch: Patch) -> bool;

    /// Makes a durable staged version the committed one. After a crash it may be found staged again.
    fn commit(&mut self, chunk: ChunkId, version: Version);
}

/// An input to [`crate::Replica::step`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    /// A version of the chain, from the manager's grant. It is ignored unless it is newer than the replica's.
    Chain(Chain),
    /// The lease from a grant, passed after the grant's chains. It replaces the current lease, and so may shorten it.
    Lease { until: Moment },
    /// A client's read. It is answered by [`Action::Serve`] or [`Action::Refuse`].
    Read { ticket: Ticket, chain_version: ChainVersion, chunk: ChunkId },
    /// The same, for a reader that needs only the acknowledged writes, and so costs the chain no heirs. If the chain withholds
    /// reads, meta has said that the members of this version have every write to the chunk.
    ReadSettled { ticket: Ticket, chain_version: ChainVersion, chunk: ChunkId },
    /// A client's write. It is answered by [`Action::Written`] or [`Action::Refuse`].
    Write { ticket: Ticket, chain_version: ChainVersion, write: Write, payload: Payload },
    /// A message from another replica of the chain.
    Peer { envelope: Envelope, payload: Payload },
    /// An [`Action::Stage`] is durable, or an [`Action::CheckOrphan`] has kept the version.
    Staged { chunk: ChunkId },
    /// An [`Action::Abort`] is durable, or the driver has given up the [`Action::Stage`] of a write that has become an orphan,
    /// or an [`Action::CheckOrphan`] has durably dropped the version.
    Aborted { chunk: ChunkId },
    /// An [`Action::CheckOrphan`] lacks an answer that it needs. The replica repeats it later.
    Undecided { chunk: ChunkId },
    /// An [`Action::Install`] is durable, or found no room and changed nothing.
    Installed { chunk: ChunkId, fitted: bool },
    /// Due every [`crate::TICK`].
    Tick,
}

/// Something that the driver must do for the replica. A replica has at most one `Stage`, `Abort`,
/// `CheckOrphan` or `Install` outstanding for each chunk.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// Answer a read with this version, committed or staged. Pin it before the replica's next step.
    Serve { ticket: Ticket, chunk: ChunkId, version: Version },
    /// Tell a client that its write is committed.
    Written { ticket: Ticket, version: Version },
    /// Refuse a client's read or write.
    Refuse { ticket: Ticket, refusal: Refusal },
    /// Send a message to another replica. It may be lost.
    Send { to: Member, envelope: Envelope, payload: Payload },
    /// Send a [`crate::Message::Copy`] with the verified bytes that its scope asks for, from this committed
    /// version. Pin it before the replica's next step.
    SendCopy { to: Member, envelope: Envelope, chunk: ChunkId, version: Version, urgent: bool },
    /// Store a new version durably beside the committed one, then report [`Event::Staged`].
    Stage { chunk: ChunkId, state: ChunkState, patch: Patch, payload: Payload },
    /// Drop a staged version durably, then report [`Event::Aborted`].
    Abort { chunk: ChunkId, version: Version },
    /// Verify the blocks that an orphan has changed, and report [`Event::Staged`] if the drives have them all between them.
    /// Otherwise carry out the [`crate::Verdict`], and report that, [`Event::Aborted`] or [`Event::Undecided`].
    CheckOrphan { chunk: ChunkId, version: Version },
    /// Atomically replace every version of the chunk, staged or committed, then report [`Event::Installed`].
    Install { chunk: ChunkId, state: Option<ChunkState>, scope: CopyScope, payload: Payload },
}
