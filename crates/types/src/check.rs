//! The one check of a block, which its writer makes and its reader verifies.
//!
//! A check is the 64-bit XXH3 of the block's bytes. On a drive and on the network it is *bound* to the block's place:
//! combined with a hash of the chunk's identifier and the block's number, so that a block from another place fails even
//! if its own check comes with it. Binding comes after hashing, so bytes move to another chunk without a second pass.
//!
//! Before [`Feature::Xxh3Checks`], the check is a CRC-32C. A CRC is linear, so all blocks of records that end with their
//! own CRC have the same one. Drives therefore keep half of the XXH3 beside it.

use serde::{Deserialize, Serialize};

use crate::sabotage::Bug;
use crate::xxh3::xxh3_64;
use crate::{ChunkId, Feature, FormatLevel};

/// CRC-32C, for small records and for the blocks of format levels 1 to 4.
pub fn checksum(bytes: &[u8]) -> u32 {
    // `cfg(fuzzing)` lets the fuzzer's inputs past the checks; the gain was not measured. Off because
    // corruption then goes unnoticed. Only `scripts/fuzz` should turn it on. See journal/fuzzing.md.
    if cfg!(fuzzing) { 0 } else { crc_fast::crc32_iscsi(bytes) }
}

pub(crate) fn block_hash(bytes: &[u8]) -> u64 {
    if cfg!(fuzzing) {
        0
    } else if Bug::LinearCheck.is_on() {
        checksum(bytes).into()
    } else {
        xxh3_64(bytes)
    }
}

fn place_hash(chunk: ChunkId, number: u32) -> u64 {
    let words = [chunk.inode.0, chunk.generation, chunk.index, number.into()];
    if Bug::UnboundCheck.is_on() { 0 } else { block_hash(words.map(u64::to_le_bytes).as_flattened()) }
}

/// How blocks are checked. All blocks of one copy of a chunk have the same kind, but two copies may differ.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CheckKind {
    #[default]
    Crc,
    Xxh3,
}

impl CheckKind {
    /// The kind that new blocks get at `level`.
    pub fn at(level: FormatLevel) -> Self {
        if level.allows(Feature::Xxh3Checks) || Bug::NewChecksTooEarly.is_on() {
            Self::Xxh3
        } else {
            Self::Crc
        }
    }
}

/// What one block's bytes must match. It is not bound to a place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Check {
    /// `half_hash` is the low half of the XXH3, or zero if that is not known.
    Crc {
        crc: u32,
        half_hash: u32,
    },
    Xxh3(u64),
}

impl Check {
    pub fn of(kind: CheckKind, block: &[u8]) -> Self {
        match kind {
            CheckKind::Crc => Self::Crc { crc: checksum(block), half_hash: block_hash(block) as u32 },
            CheckKind::Xxh3 => Self::Xxh3(block_hash(block)),
        }
    }

    /// For a lost block whose check is not known. It matches neither `filler` nor, but by chance, any other bytes.
    pub fn failing(kind: CheckKind, filler: &[u8]) -> Self {
        match kind {
            CheckKind::Crc => Self::Crc { crc: !checksum(filler), half_hash: 0 },
            CheckKind::Xxh3 => Self::Xxh3(!block_hash(filler)),
        }
    }

    pub fn kind(self) -> CheckKind {
        if self.crc().is_some() { CheckKind::Crc } else { CheckKind::Xxh3 }
    }

    pub fn crc(self) -> Option<u32> {
        if let Self::Crc { crc, .. } = self { Some(crc) } else { None }
    }

    pub fn matches(self, block: &[u8]) -> bool {
        match self {
            Self::Crc { crc, .. } => crc == checksum(block) && !self.fails_half_hash(block),
            Self::Xxh3(hash) => hash == block_hash(block),
        }
    }

    /// The part of [`Self::matches`] that a drive cannot leave to the reader, who is sent only the CRC.
    pub fn fails_half_hash(self, block: &[u8]) -> bool {
        matches!(self, Self::Crc { half_hash: half @ 1.., .. } if half != block_hash(block) as u32)
    }

    /// Whether the two are of one kind, and equal as far as both are known.
    pub fn agrees_with(self, other: Self) -> bool {
        let lacks_half = |check| matches!(check, Self::Crc { half_hash: 0, .. });
        self == other || self.crc() == other.crc() && (lacks_half(self) || lacks_half(other))
    }

    /// Fills a lost block with bytes that its reader will refuse. Zeros will not always do, since they may match.
    pub fn fill_lost(self, block: &mut [u8]) {
        block.fill(0);
        let as_sent = self.crc().map_or(self, |crc| Self::Crc { crc, half_hash: 0 });
        block[0] = as_sent.matches(block).into();
    }
}

/// The bound checks of consecutive blocks of one chunk, as they are stored and sent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Checks {
    Crc(Vec<u32>),
    Xxh3(Vec<u64>),
}

impl Default for Checks {
    fn default() -> Self {
        Self::Crc(Vec::new())
    }
}

impl Checks {
    /// Binds the checks of the blocks from number `first` on. They must be of one kind.
    pub fn bind(chunk: ChunkId, first: u32, checks: impl IntoIterator<Item = Check>) -> Self {
        let (mut crcs, mut hashes) = (Vec::new(), Vec::new());
        for (number, check) in (first..).zip(checks) {
            match check {
                Check::Crc { crc, .. } => crcs.push(crc),
                Check::Xxh3(hash) => hashes.push(hash ^ place_hash(chunk, number)),
            }
        }
        assert!(crcs.is_empty() || hashes.is_empty(), "a chunk's checks are of one kind");
        Self::from_fields(crcs, hashes)
    }

    /// The check of block `number` of `chunk`, if these begin at block `first`.
    pub fn get(&self, chunk: ChunkId, first: u32, number: u32) -> Option<Check> {
        let index = number.checked_sub(first)? as usize;
        Some(match self {
            Self::Crc(crcs) => Check::Crc { crc: *crcs.get(index)?, half_hash: 0 },
            Self::Xxh3(hashes) => Check::Xxh3(hashes.get(index)? ^ place_hash(chunk, number)),
        })
    }

    pub fn kind(&self) -> CheckKind {
        if matches!(self, Self::Crc(_)) { CheckKind::Crc } else { CheckKind::Xxh3 }
    }

    pub fn count(&self) -> usize {
        match self {
            Self::Crc(crcs) => crcs.len(),
            Self::Xxh3(hashes) => hashes.len(),
        }
    }

    pub fn slice(&self, indexes: std::ops::Range<usize>) -> Self {
        match self {
            Self::Crc(crcs) => Self::Crc(crcs[indexes].into()),
            Self::Xxh3(hashes) => Self::from_fields(Vec::new(), hashes[indexes].into()),
        }
    }

    /// A message has a field for each kind, of which one is empty.
    pub fn from_fields(checksums: Vec<u32>, checks: Vec<u64>) -> Self {
        if checks.is_empty() { Self::Crc(checksums) } else { Self::Xxh3(checks) }
    }

    /// The reverse of [`Self::from_fields`].
    pub fn into_fields(self) -> (Vec<u32>, Vec<u64>) {
        match self {
            Self::Crc(crcs) => (crcs, Vec::new()),
            Self::Xxh3(hashes) => (Vec::new(), hashes),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::InodeId;

    const CHUNK: ChunkId = ChunkId { inode: InodeId(1), generation: 2, index: 3 };

    #[test]
    fn the_stored_checks_never_change() {
        assert_eq!(checksum(b"123456789"), 0xe306_9283);
        let bound = Checks::bind(CHUNK, 4, [Check::of(CheckKind::Xxh3, b"123456789")]);
        assert_eq!(bound, Checks::Xxh3(vec![0x2135a0b85d334e68]));
    }

    #[test]
    fn a_lost_block_fails_even_if_it_held_zeros() {
        for kind in [CheckKind::Crc, CheckKind::Xxh3] {
            let (check, mut block) = (Check::of(kind, &[0; 100]), [7; 100]);
            check.fill_lost(&mut block);
            assert!(!Checks::bind(CHUNK, 0, [check]).get(CHUNK, 0, 0).unwrap().matches(&block));
        }
    }
}
