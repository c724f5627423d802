//! What replicas say to each other. Only `Stage` and `Copy` come with a payload.

use std::ops::Range;
use std::time::Duration;

use catena_types::{
    Chain, ChainId, ChainVersion, Check, ChunkId, ChunkState, Patch, Payload, RangeDigest, TargetId, Version,
};
use serde::{Deserialize, Serialize};

/// A message with its sender, its receiver, and the chain version at which it was sent.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Envelope {
    pub chain: ChainId,
    pub version: ChainVersion,
    pub from: TargetId,
    pub to: TargetId,
    pub message: Message,
}

impl Envelope {
    /// The chunk that the checks of the message's payload are bound to.
    pub fn chunk_of_payload(&self) -> ChunkId {
        match self.message {
            Message::Stage(Stage { chunk, .. }) | Message::Copy { chunk, .. } => chunk,
            _ => ChunkId::default(),
        }
    }

    /// The parts of the chunk that go with a copy, end to end. No other message has any.
    pub fn copied_ranges(&self) -> Vec<Range<u32>> {
        match &self.message {
            Message::Copy { state: Some(state), scope, .. } => scope.ranges(state),
            _ => Vec::new(),
        }
    }
}

/// A new version of a chunk, as a patch on the one before it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stage {
    pub chunk: ChunkId,
    pub state: ChunkState,
    /// The version that the patch applies to; none if the chunk was absent or deleted.
    pub base: Option<Version>,
    pub patch: Patch,
    /// Every version below this is committed or aborted at the head, so a message about such a version is out of date.
    pub settled_below: Version,
    /// The version that deleted the chunk, if the head still has its tombstone.
    pub deleted_at: Option<Version>,
}

/// What the payload of a copy holds.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CopyScope {
    /// The whole chunk.
    Whole {
        /// The blocks with these numbers are corrupt at every member. The joiner keeps its own copy of each, if it has
        /// one, and the rest must read as corrupt there too: holding the chunk back would keep the rest of its chain
        /// from ever being copied.
        lost_blocks: Vec<u32>,
        /// Unused. It keeps the next field in its place.
        lost_checksums: Vec<u32>,
        /// The check that each lost block should have.
        #[serde(default)]
        lost_checks: Vec<Check>,
    },
    /// The ranges that [`ChunkState::changed_since`] gives for the joiner's committed version, end to end.
    Since(Version),
}

impl CopyScope {
    pub const WHOLE: Self =
        Self::Whole { lost_blocks: Vec::new(), lost_checksums: Vec::new(), lost_checks: Vec::new() };

    /// The parts of the chunk that the payload holds.
    fn ranges(&self, state: &ChunkState) -> Vec<Range<u32>> {
        match self {
            Self::Whole { .. } => std::iter::once(0..state.length).collect(),
            Self::Since(base) => state.changed_since(*base).unwrap_or_default(),
        }
    }

    /// Splits a copy's payload into its ranges, each with its offset in the chunk.
    pub fn unpack(&self, state: &ChunkState, payload: &Payload) -> Vec<Payload> {
        let mut rest = payload.bytes().clone();
        let part = |range: Range<u32>| Payload::checksummed(range.start, rest.split_to(range.len()));
        self.ranges(state).into_iter().map(part).collect()
    }
}

/// One replica's message to another. A `nonce` matches a reply to its request.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Message {
    // Down the write path.
    /// Store this version, and forward it.
    Stage(Stage),
    /// The version is durable here and everywhere before here.
    Commit { chunk: ChunkId, version: Version },
    /// Asks what became of a version, and repeats its commit if there was one.
    Probe { chunk: ChunkId, version: Version, commit: bool },

    // Up the write path.
    /// The version is committed here and everywhere after here.
    Ack { chunk: ChunkId, version: Version },
    /// The version is not here nor anywhere after here, and will not be taken at this chain version.
    NoSpace { chunk: ChunkId, version: Version },
    /// The stage has not arrived.
    Missing { chunk: ChunkId, version: Version },
    /// Nothing to report, but the sender is alive.
    Working,

    // Between a member with dirty reads and the tail.
    /// Asks the tail which version of each chunk is committed.
    Query { nonce: u64, chunks: Vec<ChunkId> },
    /// The committed version of each chunk that the tail is sure of.
    Answer { nonce: u64, committed: Vec<(ChunkId, Option<Version>)> },

    // Between the joiner and the tail. A joiner that is not yet live may fetch from any member.
    /// Asks the tail for the next page of its index.
    List { nonce: u64, after: Option<ChunkId>, with_digests: bool },
    /// The reply to `List`: chunks and their committed versions, in order.
    Page {
        nonce: u64,
        chunks: Vec<(ChunkId, Version)>,
        is_last: bool,
        /// Digests of the ranges of chunks that follow the page.
        digests: Vec<RangeDigest>,
    },
    /// Asks for a chunk. `have` is the joiner's committed version, and `orphan` is a version that it has staged without
    /// knowing whether the chain committed it. `urgent` is set if a live write is waiting for the copy.
    Fetch { nonce: u64, chunk: ChunkId, have: Option<Version>, orphan: Option<Version>, urgent: bool },
    /// The joiner should keep what it has.
    Keep { nonce: u64, chunk: ChunkId },
    /// The joiner is an unreconciled replica, and what it has is newer. It should keep that, and tell the manager.
    Behind { nonce: u64, chunk: ChunkId },
    /// The joiner's orphan has been committed. It should commit it too, and ask again.
    Confirm { nonce: u64, chunk: ChunkId },
    /// The reply to `Fetch` that carries the chunk. `state` is `None` if the source does not have the chunk.
    Copy { nonce: u64, chunk: ChunkId, state: Option<ChunkState>, scope: CopyScope },

    // Between the leases of the write path, while no manager answers.
    /// Asks for a promise at this version. `asked` is the sender's clock, and `restores` is from its [`crate::Renewal`].
    AskPromise {
        chain: Box<Chain>,
        #[serde(with = "catena_types::as_pair")]
        asked: Duration,
        restores: u32,
    },
    /// The reply to `AskPromise`.
    Promise {
        #[serde(with = "catena_types::as_pair")]
        asked: Duration,
    },
}

impl Message {
    /// Whether the driver must pass it to the [`crate::Lease`], and not to the replica.
    pub fn is_for_lease(&self) -> bool {
        matches!(self, Self::AskPromise { .. } | Self::Promise { .. })
    }
}
