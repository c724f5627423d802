//! Decides whether a block of one version of a chunk may stand in for a lost block of another.
//!
//! A 64-bit check settles that by itself. An equal CRC is too little: a record that ends with its own CRC adds nothing to
//! the CRC of its block, whatever it holds. So the versions' histories must show that the block is the same.
//!
//! A lower number does not make a version an ancestor, because the chain may have gone on without it.

use std::ops::Range;

use crate::{Check, ChunkState, Overwrite, Version};

impl ChunkState {
    /// Whether a block of `other` that matches `wanted`, this version's check, may stand in for this version's.
    pub fn may_take_block_of(&self, other: &Self, block: &Range<u32>, wanted: Check) -> bool {
        match wanted {
            Check::Xxh3(_) => true,
            Check::Crc { half_hash: 0, .. } => self.inherits_same_block(other, block),
            Check::Crc { .. } => self.is_unchanged_since(other.version, block),
        }
    }

    /// Whether no write since `other` has changed `range`. That proves nothing if the chain has dropped `other`.
    pub fn is_unchanged_since(&self, other: Version, range: &Range<u32>) -> bool {
        let spares = |it: &Overwrite| it.range.end <= range.start || range.end <= it.range.start;
        let first = self.overwrites.iter().rposition(|overwrite| overwrite.base <= other);
        other == self.version
            || other < self.version && first.is_some_and(|first| self.overwrites[first..].iter().all(spares))
    }

    /// Whether both versions provably have the block, unchanged, from one ancestor.
    fn inherits_same_block(&self, other: &Self, block: &Range<u32>) -> bool {
        let is_unchanged =
            |since| self.is_unchanged_since(since, block) && other.is_unchanged_since(since, block);
        // `other` itself may have been only staged, and then aborted. A base has been committed.
        let mut committed = self.overwrites.iter().chain(&other.overwrites).map(|overwrite| overwrite.base);
        self.named_versions().any(|named| named == other.version && is_unchanged(named))
            || committed.any(|it| self.descends_from(it) && other.descends_from(it) && is_unchanged(it))
    }

    /// Within one chain version, each write builds on all that were committed before it.
    fn descends_from(&self, committed: Version) -> bool {
        self.named_versions().any(|named| named.chain == committed.chain && named >= committed)
    }

    fn named_versions(&self) -> impl Iterator<Item = Version> {
        self.overwrites.iter().map(|overwrite| overwrite.base).chain([self.version])
    }
}
