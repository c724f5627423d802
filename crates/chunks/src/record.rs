//! What the drive knows about a chunk, and the changes to it. The catalog and the index apply the same
//! changes with the same functions, one at once and the other at the next checkpoint.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use catena_types::heartbeat::ChainInventory;
use catena_types::{
    BLOCK_BYTES, CHUNK_BYTES, ChainId, Check, Checks, ChunkId, ChunkState, StagedVersions, Version,
};
use serde::{Deserialize, Serialize};

use crate::disk::data::{FILE_BYTES, FILE_COUNT, FILE_STRIDE};
use crate::disk::runs::{Run, UNIT_BYTES, subtract, whole_units};

/// Identifies a chunk on a drive.
pub type Key = (ChainId, ChunkId);

/// Chains are numbered from zero, so forgetting this one is a change that changes nothing.
pub const NO_CHAIN: ChainId = ChainId(u32::MAX);

/// Bytes of a chunk that lie together on the drive. `offset` and `address` are whole units.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u32,
    pub length: u32,
    pub address: u64,
}

impl Extent {
    pub fn end(self) -> u32 {
        self.offset + self.length
    }

    /// The part that lies within `range` of the chunk.
    pub fn clip(self, range: &Range<u32>) -> Option<Self> {
        let (offset, end) = (self.offset.max(range.start), self.end().min(range.end));
        let address = self.address + u64::from(offset - self.offset);
        (offset < end).then(|| Self { offset, length: end - offset, address })
    }

    pub fn run(self) -> Run {
        self.address..self.address + whole_units(self.length)
    }
}

/// Stored in four bytes: as a variable-length integer it would take five.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Word(#[serde(with = "postcard::fixint::le")] pub u32);

/// One version of a chunk. Decoding rejects a record whose length, extents and checks are inconsistent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "(ChunkState, Vec<Extent>, Vec<Word>)")]
pub struct Record {
    /// First, so that it can be decoded without the rest.
    pub state: ChunkState,
    /// In the chunk's order. What they leave out reads as zeros.
    pub extents: Vec<Extent>,
    /// One for each block. A CRC is stored as one word and an XXH3 as two, so their number gives their kind.
    pub checks: Checks,
    /// One for each CRC, or none. [`crate::half_hashes`] encodes them.
    pub half_hashes: Vec<Word>,
}

impl Serialize for Record {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let words: Vec<_> = match &self.checks {
            Checks::Crc(crcs) => crcs.iter().copied().map(Word).collect(),
            Checks::Xxh3(hashes) => {
                hashes.iter().flat_map(|&it| [Word(it as u32), Word((it >> 32) as u32)]).collect()
            }
        };
        (&self.state, &self.extents, words).serialize(serializer)
    }
}

impl TryFrom<(ChunkState, Vec<Extent>, Vec<Word>)> for Record {
    type Error = &'static str;

    fn try_from((state, extents, words): (ChunkState, Vec<Extent>, Vec<Word>)) -> Result<Self, Self::Error> {
        let reach = extents.iter().try_fold(0, |reached, extent| {
            let end = extent.offset.checked_add(extent.length)?;
            let is_aligned = (u64::from(extent.offset) | extent.address).is_multiple_of(UNIT_BYTES);
            let is_in_a_file = extent.address / FILE_STRIDE < FILE_COUNT
                && extent.address % FILE_STRIDE + u64::from(extent.length) <= FILE_BYTES;
            (reached <= extent.offset && extent.length > 0 && is_aligned && is_in_a_file).then_some(end)
        });
        let fits = state.length <= CHUNK_BYTES && reach.is_some_and(|reach| reach <= state.length);
        let blocks = state.length.div_ceil(BLOCK_BYTES) as usize;
        let checks = if fits && words.len() == blocks {
            Checks::Crc(words.into_iter().map(|word| word.0).collect())
        } else if fits && words.len() == 2 * blocks {
            let join = |[low, high]: &[Word; 2]| u64::from(low.0) | u64::from(high.0) << 32;
            Checks::Xxh3(words.as_chunks().0.iter().map(join).collect())
        } else {
            return Err("a record contradicts itself");
        };
        Ok(Self { state, extents, checks, half_hashes: Vec::new() })
    }
}

impl Record {
    /// `range`, widened to whole blocks and clipped to the chunk.
    pub fn widen(&self, range: Range<u32>) -> Range<u32> {
        let end = range.end.min(self.state.length);
        if range.start >= end {
            return 0..0;
        }
        range.start / BLOCK_BYTES * BLOCK_BYTES..end.next_multiple_of(BLOCK_BYTES).min(self.state.length)
    }

    pub fn extents_in(&self, range: Range<u32>) -> impl Iterator<Item = Extent> {
        self.extents.iter().filter_map(move |extent| extent.clip(&range))
    }

    pub fn checks_in(&self, range: Range<u32>) -> Checks {
        self.checks.slice((range.start / BLOCK_BYTES) as usize..range.end.div_ceil(BLOCK_BYTES) as usize)
    }

    /// The check of one of its blocks. `chunk` is the chunk that the record describes.
    pub fn check(&self, chunk: ChunkId, number: u32) -> Check {
        let check = self.checks.get(chunk, 0, number).expect("each block has a check");
        match (check, self.half_hashes.get(number as usize)) {
            (Check::Crc { crc, .. }, Some(&Word(half_hash))) => Check::Crc { crc, half_hash },
            _ => check,
        }
    }

    /// Takes one check for each block, all of one kind.
    pub fn set_checks(&mut self, chunk: ChunkId, checks: &[Check]) {
        let half = |check: &Check| match *check {
            Check::Crc { half_hash, .. } => Some(Word(half_hash)),
            Check::Xxh3(_) => None,
        };
        self.half_hashes = checks.iter().map_while(half).collect();
        self.checks = Checks::bind(chunk, 0, checks.iter().copied());
    }

    pub fn block(&self, number: u32) -> Range<u32> {
        self.widen(number * BLOCK_BYTES..number * BLOCK_BYTES + 1)
    }

    /// Whether `other`, which is this version or an older one, has the same block.
    pub fn has_same_block(&self, chunk: ChunkId, number: u32, other: &Self) -> bool {
        self.has_same_check(chunk, number, other)
            && self.state.may_take_block_of(&other.state, &self.block(number), self.check(chunk, number))
    }

    /// Whether `other` has the same block unless the chain has gone on without that version.
    pub fn may_have_same_block(&self, chunk: ChunkId, number: u32, other: &Self) -> bool {
        self.has_same_check(chunk, number, other)
            && self.state.is_unchanged_since(other.state.version, &self.block(number))
    }

    fn has_same_check(&self, chunk: ChunkId, number: u32, other: &Self) -> bool {
        let block = self.block(number);
        !block.is_empty()
            && other.block(number) == block
            && self.check(chunk, number).agrees_with(other.check(chunk, number))
    }

    /// Takes a block's place on the drive from `other`.
    pub fn share_block(&mut self, number: u32, other: &Self) {
        let block = self.block(number);
        let (before, after) = (self.extents_in(0..block.start), self.extents_in(block.end..CHUNK_BYTES));
        self.extents = before.chain(other.extents_in(block)).chain(after).collect();
    }

    pub fn runs(&self) -> impl Iterator<Item = Run> {
        self.extents.iter().map(|extent| extent.run())
    }
}

/// One entry of the log: what happens to a chunk's [`Entry`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    Stage(Arc<Record>),
    Commit,
    Abort,
    Replace(Option<Arc<Record>>),
    /// Drops the inventory of a chain that has been emptied. The key's chunk is not affected.
    ForgetChain,
}

/// A chunk's committed and staged versions. The two versions share the extents that the staged write left alone.
#[derive(Clone, Debug, Default)]
pub struct Entry {
    pub committed: Option<Arc<Record>>,
    pub staged: Option<Arc<Record>>,
}

impl Entry {
    pub fn after(&self, change: &Change) -> Self {
        let (committed, staged) = match change {
            Change::Stage(record) => (self.committed.clone(), Some(record.clone())),
            Change::Commit => (self.staged.clone(), None),
            Change::Abort => (self.committed.clone(), None),
            Change::Replace(record) => (record.clone(), None),
            Change::ForgetChain => return self.clone(),
        };
        Self { committed, staged }
    }

    pub fn records(&self) -> impl Iterator<Item = &Arc<Record>> {
        self.committed.iter().chain(&self.staged)
    }

    /// The space that this entry takes and `other` does not.
    pub fn runs_beyond(&self, other: &Self) -> Vec<Run> {
        let runs = |entry: &Self| entry.records().flat_map(|record| record.runs()).collect();
        subtract(runs(self), runs(other))
    }

    fn live_bytes(&self) -> Option<u64> {
        let state = &self.committed.as_ref()?.state;
        (!state.deleted).then_some(state.length.into())
    }
}

/// Totals for each chain. They count committed chunks, without tombstones.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Inventory {
    totals: BTreeMap<ChainId, ChainInventory>,
    /// A version that is committed here: the newest, unless that one has been removed. Last, since older
    /// indexes end before it.
    committed: BTreeMap<ChainId, Version>,
}

impl Inventory {
    pub fn account(&mut self, chain: ChainId, before: &Entry, after: &Entry) {
        let highest = after.records().map(|record| record.state.version).max();
        if highest.is_none() && !self.totals.contains_key(&chain) {
            return;
        }
        let chain_inventory =
            self.totals.entry(chain).or_insert(ChainInventory { chain, ..ChainInventory::default() });
        chain_inventory.highest = chain_inventory.highest.max(highest.unwrap_or_default());
        if let Some(bytes) = after.live_bytes() {
            chain_inventory.chunks += 1;
            chain_inventory.bytes += bytes;
        }
        if let Some(bytes) = before.live_bytes() {
            chain_inventory.chunks -= 1;
            chain_inventory.bytes -= bytes;
        }
        let version = |entry: &Entry| entry.committed.as_ref().map(|record| record.state.version);
        let newest = self.committed.entry(chain).or_default();
        if version(before) == Some(*newest) || version(after) > Some(*newest) {
            *newest = version(after).unwrap_or_default();
        }
    }

    /// Drops a chain's totals, unless it still has chunks because it was written while it was being emptied.
    pub fn forget(&mut self, chain: ChainId) {
        self.totals.retain(|_, chain_inventory| chain_inventory.chain != chain || chain_inventory.chunks > 0);
        self.committed.retain(|chain, _| self.totals.contains_key(chain));
    }

    pub fn newest_committed(&self) -> Vec<(ChainId, Version)> {
        self.committed.iter().map(|(&chain, &version)| (chain, version)).collect()
    }

    pub fn to_vec(&self) -> Vec<ChainInventory> {
        self.totals.values().copied().collect()
    }
}

/// What each chain has staged here lately.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct StagedByChain(pub BTreeMap<ChainId, StagedVersions>);

impl StagedByChain {
    pub fn account(&mut self, chain: ChainId, change: &Change) {
        match change {
            Change::Stage(record) => self.0.entry(chain).or_default().add(record.state.version),
            Change::ForgetChain => drop(self.0.remove(&chain)),
            Change::Commit | Change::Abort | Change::Replace(_) => {}
        }
    }
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always encodes")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_that_contradicts_itself_does_not_decode() {
        let extent = Extent { offset: 0, length: 5000, address: UNIT_BYTES };
        let state = ChunkState { length: 5000, ..ChunkState::default() };
        let checks = Checks::Xxh3(vec![u64::MAX - 1]);
        let intact = Record { state, extents: vec![extent], checks, half_hashes: Vec::new() };
        let decoded = |record: &Record| postcard::from_bytes::<Record>(&encode(record)).ok();
        assert_eq!(decoded(&intact).as_ref(), Some(&intact));
        assert_eq!(decoded(&Record { checks: Checks::default(), ..intact.clone() }), None);
        for extents in [
            vec![extent, extent],
            vec![Extent { length: 5001, ..extent }],
            vec![Extent { offset: 4096, length: u32::MAX, ..extent }],
            vec![Extent { address: 1, ..extent }],
            vec![Extent { address: FILE_BYTES, ..extent }],
        ] {
            assert_eq!(decoded(&Record { extents, ..intact.clone() }), None);
        }
    }
}
