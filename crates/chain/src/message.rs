//! What replicas say to each other. Only `Stage` and `Copy` come with a payload.

use catena_types::{ChainId, ChainVersion, ChunkId, ChunkState, Patch, TargetId, Version};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Envelope {
    pub chain: ChainId,
    pub version: ChainVersion,
    pub from: TargetId,
    pub to: TargetId,
    pub message: Message,
}

/// A new version of a chunk, as a patch on the one before it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stage {
    pub chunk: ChunkId,
    pub state: ChunkState,
    /// The version that the patch applies to; none if the chunk was absent or deleted.
    pub base: Option<Version>,
    pub patch: Patch,
    /// The head has nothing pending below this, so any such message is a straggler.
    pub settled_below: Version,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Message {
    // Down the write path.
    Stage(Stage),
    /// The version is durable here and everywhere before here.
    Commit {
        chunk: ChunkId,
        version: Version,
    },
    /// Asks what became of a version, and repeats its commit if there was one.
    Probe {
        chunk: ChunkId,
        version: Version,
        commit: bool,
    },

    // Up the write path.
    /// The version is committed here and everywhere after here.
    Ack {
        chunk: ChunkId,
        version: Version,
    },
    /// The version is not here nor anywhere after here, and will not be taken at this chain version.
    NoSpace {
        chunk: ChunkId,
        version: Version,
    },
    /// The stage has not arrived.
    Missing {
        chunk: ChunkId,
        version: Version,
    },
    /// Nothing to report, but the sender is alive.
    Working,

    // Between a member with dirty reads and the tail.
    Query {
        nonce: u64,
        chunks: Vec<ChunkId>,
    },
    /// The committed version of each chunk that the tail is sure of.
    Answer {
        nonce: u64,
        committed: Vec<(ChunkId, Option<Version>)>,
    },

    // Between the joiner and the tail.
    List {
        nonce: u64,
        after: Option<ChunkId>,
    },
    Page {
        nonce: u64,
        chunks: Vec<(ChunkId, Version)>,
        is_last: bool,
    },
    /// `urgent` if a live write is waiting for the copy.
    Fetch {
        nonce: u64,
        chunk: ChunkId,
        have: Option<Version>,
        urgent: bool,
    },
    /// The joiner should keep what it has.
    Keep {
        nonce: u64,
        chunk: ChunkId,
    },
    /// The whole chunk, or word that there is none.
    Copy {
        nonce: u64,
        chunk: ChunkId,
        state: Option<ChunkState>,
    },
}
