//! Digests of ranges of a chain's chunks, by which two replicas find that they agree without listing the chunks.
//!
//! A range ends at a *boundary*: a chunk whose identifier has a rare hash. So replicas that hold the same chunks split
//! them into the same ranges, whatever their history, and a new chunk changes only the range that it falls in. Drives
//! store these digests, so the two hashes are part of the drive's format.

use serde::{Deserialize, Serialize};

use crate::xxh3::{xxh3_64, xxh3_128};
use crate::{ChunkId, Version};

/// The mean number of chunks in a range.
const RANGE_CHUNKS: u64 = 256;

/// The committed versions of the chunks above `after`, up to and including `last`. Tombstones count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RangeDigest {
    pub after: Option<ChunkId>,
    pub last: ChunkId,
    /// The wrapping sum of each chunk's [`Self::term`], so one chunk's change needs no look at the others.
    #[serde(with = "crate::as_pair")]
    pub sum: u128,
}

impl RangeDigest {
    pub fn is_boundary(chunk: ChunkId) -> bool {
        xxh3_64([chunk.inode.0, chunk.generation, chunk.index].map(u64::to_le_bytes).as_flattened())
            .is_multiple_of(RANGE_CHUNKS)
    }

    /// What a chunk adds to its range's sum. One that is absent adds nothing.
    pub fn term(chunk: ChunkId, version: Option<Version>) -> u128 {
        version.map_or(0, |Version { chain, sequence }| {
            let words = [chunk.inode.0, chunk.generation, chunk.index, chain.0, sequence];
            xxh3_128(words.map(u64::to_le_bytes).as_flattened())
        })
    }

    pub fn contains(&self, chunk: ChunkId) -> bool {
        self.after < Some(chunk) && chunk <= self.last
    }

    /// Computes the ranges of a whole chain's ordered listing. The chunks above the last boundary are in no range.
    pub fn of_listing(
        listing: impl IntoIterator<Item = (ChunkId, Version)>,
        is_boundary: impl Fn(ChunkId) -> bool,
    ) -> Vec<Self> {
        let (mut ranges, mut after, mut sum) = (Vec::new(), None, 0u128);
        for (last, version) in listing {
            sum = sum.wrapping_add(Self::term(last, Some(version)));
            if is_boundary(last) {
                ranges.push(Self { after: after.replace(last), last, sum: std::mem::take(&mut sum) });
            }
        }
        ranges
    }
}
