//! What a chain knows about a chunk, the writes that change it, and the reasons to refuse one.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{CHUNK_BYTES, Chain, ChainVersion, ChunkId, Epoch, RequestId};

/// Orders the writes of a chain. The chain version is part of it, so a new head cannot reuse a number.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version {
    pub chain: ChainVersion,
    pub sequence: u64,
}

impl fmt::Debug for Version {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.chain, self.sequence)
    }
}

/// A client's latest write to a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Writer {
    pub request: RequestId,
    pub version: Version,
}

/// Everything about one version of a chunk but its bytes. The head computes it; every copy stores it
/// together with the bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChunkState {
    pub version: Version,
    pub length: u32,
    /// A tombstone: it reads as absent, and stays a while so that retries are still recognised.
    pub deleted: bool,
    /// Every copy was corrupt when this one was made. It reads as corrupt until it is replaced whole.
    pub damaged: bool,
    /// On a fence chunk, the lowest epoch that may still write the file.
    pub fence: Epoch,
    /// The latest write of each recent client, oldest first.
    pub writers: Vec<Writer>,
    /// The newest write that has been dropped from `writers`.
    pub forgotten: Version,
}

/// Cuts a chunk to at most `keep` bytes, then writes `length` bytes at `offset`. A gap reads as zeros,
/// and the chunk reaches `offset` even if `length` is zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Patch {
    pub keep: u32,
    pub offset: u32,
    pub length: u32,
}

impl Patch {
    /// Leaves nothing of the chunk.
    pub const EMPTY: Self = Self::replace(0);

    pub const fn overwrite(offset: u32, length: u32) -> Self {
        Self { keep: CHUNK_BYTES, offset, length }
    }

    pub const fn replace(length: u32) -> Self {
        Self { keep: 0, offset: 0, length }
    }

    pub fn fits_chunk(self) -> bool {
        u64::from(self.offset) + u64::from(self.length) <= u64::from(CHUNK_BYTES)
    }

    pub fn length_after(self, length_before: u32) -> u32 {
        length_before.min(self.keep).max(self.offset + self.length)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operation {
    /// Without `create`, a chunk that does not exist is refused, so that lost data never turns into zeros.
    Patch {
        patch: Patch,
        create: bool,
    },
    Delete,
    /// Addressed to [`ChunkId::fence_of`]. Once it is acknowledged, no write to the file from below the
    /// request's epoch can take effect on this chain.
    Fence,
}

/// A write as the head receives it. A patch's bytes travel beside it, as a [`crate::Payload`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Write {
    pub request: RequestId,
    pub chunk: ChunkId,
    pub epoch: Epoch,
    /// A version of this chain that the client saw before any attempt that may have taken effect; zero
    /// if it saw none. See [`Refusal::Forgotten`].
    pub floor: Version,
    pub operation: Operation,
}

/// Why a replica did not do what it was asked.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// A write that meets this may still take effect: retry it under the same identity.
    #[error("the chain has moved on to {}", .0.version)]
    NewerChain(Box<Chain>),
    /// No lease, not a member, behind the client's chain version, or too busy. Try another replica, or
    /// later. A write that meets this may still take effect.
    #[error("the replica cannot serve now")]
    Unavailable,
    #[error("the chain has too few copies to take writes")]
    TooFewCopies,
    #[error("the chunk does not exist")]
    Absent,
    #[error("the file has been fenced against this writer")]
    Fenced,
    #[error("a drive of the chain is full")]
    NoSpace,
    /// So many clients wrote the chunk since the request's floor that the head cannot tell whether this
    /// is a retry. A client with no attempt in doubt tries again with this floor.
    #[error("the chunk's history no longer reaches back to the first attempt")]
    Forgotten { floor: Version },
    /// A write's bytes were damaged on the way, or this replica's copy is damaged.
    #[error("the bytes do not match their checksums")]
    Corrupt,
    #[error("the request is malformed")]
    Invalid,
    #[error("these credentials do not allow that")]
    Forbidden,
}
