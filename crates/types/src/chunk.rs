//! What a chain knows about a chunk, the writes that change it, and the reasons to refuse one.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{BLOCK_BYTES, CHUNK_BYTES, Chain, ChainVersion, ChunkId, Epoch, RequestId};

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
    /// On a fence chunk, the lowest epoch that may still write the file. On any other, its
    /// [last change in place](Self::in_place_change).
    pub fence: Epoch,
    /// The latest write of each recent client, oldest first.
    pub writers: Vec<Writer>,
    /// The newest write that has been dropped from `writers`.
    pub forgotten: Version,
    /// The latest writes, oldest first, back to the last one that left nothing of the chunk.
    pub overwrites: Vec<Overwrite>,
}

/// One or more consecutive writes that changed nothing of the version before them but these bytes. If they truncated
/// the chunk or only extended it, the range ends at `u32::MAX`, and a copy of that range alone is not enough.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Overwrite {
    pub base: Version,
    #[serde(with = "crate::as_pair")]
    pub range: Range<u32>,
}

impl ChunkState {
    /// The ranges of this version that differ from `base`, or `None` if the history does not reach back to `base`. They
    /// are in order, and no two touch the same block.
    pub fn changed_since(&self, base: Version) -> Option<Vec<Range<u32>>> {
        let since = self.overwrites.iter().skip_while(|overwrite| overwrite.base != base);
        let mut ranges: Vec<_> = since.map(|overwrite| overwrite.range.clone()).collect();
        ranges.sort_by_key(|range| range.start);
        ranges.dedup_by(|next, range| {
            let share_a_block = next.start / BLOCK_BYTES < range.end.div_ceil(BLOCK_BYTES);
            if share_a_block {
                range.end = range.end.max(next.end);
            }
            share_a_block
        });
        let is_sane = ranges.iter().all(|range| range.start < range.end && range.end <= self.length);
        (is_sane && (base == self.version || !ranges.is_empty())).then_some(ranges)
    }

    /// For a fence that a chain takes on one copy. A fence has no bytes, and so no other use for a history.
    pub fn mark_as_fence_on_one_copy(&mut self) {
        self.overwrites = vec![Overwrite { base: Version::default(), range: 0..u32::MAX }];
    }

    /// For a fence chunk: whether its chain took this version on one copy.
    pub fn is_fence_on_one_copy(&self) -> bool {
        !self.overwrites.is_empty()
    }
}

/// One write to one chunk. It truncates the chunk to at most `keep` bytes, then writes `length` bytes at `offset`. A
/// gap reads as zeros, and the chunk reaches `offset` even if `length` is zero.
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

/// What a [`Write`] does to its chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operation {
    /// Without `create`, a chunk that does not exist is refused, so that lost data never turns into zeros.
    Patch { patch: Patch, create: bool },
    /// Replaces the chunk with a tombstone.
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
    /// For a patch. The head refuses to put zeros in the place of lost bytes.
    #[serde(default)]
    pub part: crate::FilePart,
}

/// Why a replica did not do what it was asked.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The request named an old chain version. A write that gets this may still take effect, so retry it with the same
    /// [`RequestId`].
    #[error("the chain has moved on to {}", .0.version)]
    NewerChain(Box<Chain>),
    /// No lease, not a member, behind the client's chain version, or out of time. Try another replica, or later. A
    /// write that gets this may still take effect.
    #[error("the replica cannot serve now")]
    Unavailable,
    #[error("the chain has too few copies to take writes")]
    TooFewCopies,
    #[error("the chunk does not exist, or has lost its end")]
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
    /// The drive's queue is full, or the drive has stalled. The request has had no effect.
    #[error("the drive is too busy")]
    Busy,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changes_are_known_only_since_a_recorded_ancestor_and_share_no_block() {
        let version = |sequence| Version { chain: ChainVersion(1), sequence };
        let block = BLOCK_BYTES;
        let writes = [
            (2, 9 * block..9 * block + 1),
            (4, block + 50..block + 60),
            (5, 0..block),
            (7, block..block + 5),
        ];
        let overwrites = writes.map(|(base, range)| Overwrite { base: version(base), range }).into();
        let state =
            ChunkState { version: version(8), length: CHUNK_BYTES, overwrites, ..ChunkState::default() };

        assert_eq!(state.changed_since(version(4)), Some(vec![0..block, block..block + 60]));
        assert_eq!(state.changed_since(version(8)), Some(vec![]));
        assert_eq!([1, 3, 9].map(|other| state.changed_since(version(other))), [None, None, None]);
    }
}
