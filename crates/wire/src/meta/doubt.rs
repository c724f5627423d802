//! Questions about chunks that may hold old bytes, because their chain was rolled back or their volume restored.

use catena_types::{ChainId, ChainVersion, ChunkId};
use serde::{Deserialize, Serialize};

/// Asks whether a chunk is in doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DoubtQuery {
    /// The chain that stores the chunk.
    pub chain: ChainId,
    /// The answer takes account of every rollback up to this version of the chain.
    pub version: ChainVersion,
    /// The chunk, under the inode that created it.
    pub chunk: ChunkId,
    /// The sender uses exactly this version of the chain, and understands [`Verdict::Outdated`].
    #[serde(default)]
    pub is_exact: bool,
}

impl DoubtQuery {
    /// Asks about the chunk as this version of its chain has it.
    pub fn new(chain: ChainId, version: ChainVersion, chunk: ChunkId) -> Self {
        Self { chain, version, chunk, is_exact: true }
    }
}

/// The answer to a [`DoubtQuery`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// None of the volume's chunks on the chain is in doubt. That holds until the chain's next rollback or merge.
    ChainIsClear,
    /// The same, for this chunk only.
    ChunkIsClear,
    /// The chunk is in doubt, unless it has been replaced. An operator may accept it at any time.
    InDoubt {
        /// The chunk has been replaced if it was last written at this version of its chain, or later.
        before: ChainVersion,
        /// How many of its bytes a file may use. A write that replaces the chunk must cover them all.
        length: u32,
        /// None of its bytes was ever written twice, so it is intact if it has all `length` of them.
        is_append_only: bool,
    },
    /// Lost writes may have been merged into the chain since that version. The sender must use a later one.
    Outdated,
}

impl Verdict {
    /// Whether the chunk is in doubt, given that it was last written at this version of its chain, and has so many bytes.
    pub fn doubts(self, written: ChainVersion, stored: u32) -> bool {
        let Self::InDoubt { before, length, is_append_only } = self else { return false };
        written < before && !(is_append_only && stored >= length)
    }
}

/// Consecutive chunks of one generation that were found missing or cut short. This type is also stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostChunk {
    /// The index after the last chunk.
    pub end: u64,
    /// Only their ends are lost, which the file's record says too.
    pub is_partial: bool,
}
