//! Estimates how often each block has been read lately, whether or not it is cached.
//!
//! This is a count-min sketch, as in TinyLFU. A block has four counters, which it shares with other blocks, and its
//! estimate is the smallest of them. The counters of neighbouring blocks are neighbours too, so a large read touches
//! few cache lines. Counters are halved as reads go by, a page at a time, so that no read waits for the whole table.

use std::hash::{DefaultHasher, Hash, Hasher};

use catena_types::ChunkId;

const PAGE_COUNTERS: usize = 4096;
/// Counters for each block that the cache can hold. The table takes 0.4% of the cache's size.
const COUNTERS_FOR_EACH_BLOCK: usize = 128;
/// Each read of a block halves this many counters on average. So all counters are halved once while 32 times the
/// cache's size is read.
const AGED_FOR_EACH_READ: usize = 4;
const MIN_PAGES: usize = 16;

/// Identifies a block of a chunk across all its versions, so that a block stays popular when it is rewritten.
#[derive(Clone, Copy)]
pub struct BlockId {
    chunk_hash: u64,
    block: u32,
}

impl BlockId {
    /// Returns a function from a block's number in `chunk` to its identifier.
    pub fn of_blocks(chunk: ChunkId) -> impl Fn(u32) -> Self {
        let mut hasher = DefaultHasher::new();
        chunk.hash(&mut hasher);
        let chunk_hash = hasher.finish();
        move |block| Self { chunk_hash, block }
    }
}

/// The sketch: a table of 8-bit counters of recent reads.
pub struct Frequencies {
    counters: Vec<u8>,
    reads_since_aging: usize,
    next_to_age: usize,
}

impl Frequencies {
    pub fn new(cached_blocks: usize) -> Self {
        let pages = (cached_blocks * COUNTERS_FOR_EACH_BLOCK / PAGE_COUNTERS).max(MIN_PAGES);
        Self { counters: vec![0; pages * PAGE_COUNTERS], reads_since_aging: 0, next_to_age: 0 }
    }

    pub fn estimate(&self, block_id: BlockId) -> u8 {
        self.min_count(self.positions(block_id))
    }

    pub fn count_read(&mut self, block_id: BlockId) {
        let positions = self.positions(block_id);
        // Raising only the smallest counters adds the least to other blocks' estimates.
        let raised = self.min_count(positions).saturating_add(1);
        for position in positions {
            self.counters[position] = self.counters[position].max(raised);
        }
        self.reads_since_aging += 1;
        if self.reads_since_aging * AGED_FOR_EACH_READ == PAGE_COUNTERS {
            self.counters[self.next_to_age..][..PAGE_COUNTERS].iter_mut().for_each(|count| *count /= 2);
            self.next_to_age = (self.next_to_age + PAGE_COUNTERS) % self.counters.len();
            self.reads_since_aging = 0;
        }
    }

    fn min_count(&self, positions: [usize; 4]) -> u8 {
        positions.into_iter().fold(u8::MAX, |min_count, position| min_count.min(self.counters[position]))
    }

    /// The block's four counters. They are in one page, so that they are halved together.
    fn positions(&self, BlockId { chunk_hash, block }: BlockId) -> [usize; 4] {
        let pages = self.counters.len() / PAGE_COUNTERS;
        let page = ((u128::from(chunk_hash) * pages as u128) >> 64) as usize;
        let offset = |shift: u32| ((chunk_hash >> shift) as usize).wrapping_add(block as usize);
        [0, 12, 24, 36].map(|shift| page * PAGE_COUNTERS + offset(shift) % PAGE_COUNTERS)
    }
}
