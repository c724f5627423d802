//! The chunks that layouts name, with one bit for each that says whether it has been seen.
//!
//! Live files and preserved versions both count. A chunk that several of them share is listed once, under the inode that
//! it was written for.
//!
//! A layout is only what a client says it has written. So time and memory depend on the runs and on the chunks that
//! exist, and never on the number of chunks that are named.

use std::collections::BTreeMap;

use catena_types::{ChainId, ChunkId, InodeId, Run};
use catena_wire::meta::VolumeId;
use parking_lot::Mutex;

use crate::tree::{Contents, Tree};

const PAGE_WORDS: usize = 64;
const PAGE_BITS: u128 = PAGE_WORDS as u128 * 64;
const SHARDS: usize = 32;
/// A run yields as many unseen chunks as there are seen ones before them, and this many more.
const MIN_UNSEEN_PER_RUN: u64 = 16;
/// How many unseen chunks a volume's runs may yield beyond that.
const SPARE_UNSEEN_PER_VOLUME: u64 = 1 << 14;

type Pages = BTreeMap<u128, Box<[u64; PAGE_WORDS]>>;

#[derive(Default)]
pub struct Expected {
    /// In the order of inodes, generations and indexes, each with the number of its first bit.
    runs: Vec<(InodeId, Run, u128)>,
    bits: u128,
    /// The pages in which any bit is set, by their numbers.
    seen: [Mutex<Pages>; SHARDS],
}

impl Expected {
    pub fn of(tree: &Tree) -> Self {
        let mut expected = Self::default();
        expected.add(tree);
        expected
    }

    /// Volumes come in order.
    pub fn add(&mut self, tree: &Tree) {
        let mut runs = Vec::new();
        for Contents { inode, layout, origins } in tree.all_contents() {
            runs.extend(layout.runs().iter().map(|run| (origins.inode(inode, run.generation), run)));
        }
        runs.sort_unstable_by_key(|(inode, run)| (*inode, run.generation, run.indexes.start));
        for (inode, run) in runs {
            let last =
                self.runs.last().filter(|(of, last, _)| (*of, last.generation) == (inode, run.generation));
            let start = last.map_or(0, |(_, last, _)| last.indexes.end).max(run.indexes.start);
            if start < run.indexes.end {
                self.runs.push((inode, Run { indexes: start..run.indexes.end, ..run.clone() }, self.bits));
                self.bits += u128::from(run.indexes.end - start);
            }
        }
    }

    /// Whether the chunk is expected on this chain.
    pub fn contains(&self, chain: ChainId, chunk: ChunkId) -> bool {
        self.find(chain, chunk).is_some()
    }

    /// Returns whether it was expected on this chain.
    pub fn see(&self, chain: ChainId, chunk: ChunkId) -> bool {
        let Some((page, word, mask)) = self.find(chain, chunk).map(position_of) else { return false };
        self.shard(page).lock().entry(page).or_insert_with(|| Box::new([0; PAGE_WORDS]))[word] |= mask;
        true
    }

    /// The chunks that have not been seen. Of a long run that is mostly unseen, it may yield only the first.
    pub fn unseen(&self) -> Vec<(ChainId, ChunkId)> {
        let (mut unseen, mut spares) = (Vec::new(), BTreeMap::new());
        for (inode, run, first) in &self.runs {
            let spare = spares.entry(VolumeId::of(*inode).0).or_insert(SPARE_UNSEEN_PER_VOLUME);
            let mut allowed = MIN_UNSEEN_PER_RUN;
            for (index, bit) in run.indexes.clone().zip(*first..) {
                if self.is_seen(bit) {
                    allowed += 1;
                    continue;
                }
                let left = if allowed > 0 { &mut allowed } else { &mut *spare };
                let Some(less) = left.checked_sub(1) else { break };
                *left = less;
                let place = run.place(index);
                unseen.push((place.chain, place.chunk(*inode, index)));
            }
        }
        unseen
    }

    fn is_seen(&self, bit: u128) -> bool {
        let (page, word, mask) = position_of(bit);
        self.shard(page).lock().get(&page).is_some_and(|words| words[word] & mask != 0)
    }

    fn shard(&self, page: u128) -> &Mutex<Pages> {
        &self.seen[page as usize % SHARDS]
    }

    /// The number of the chunk's bit.
    fn find(&self, chain: ChainId, ChunkId { inode, generation, index }: ChunkId) -> Option<u128> {
        let position = self.runs.partition_point(|(of, run, _)| {
            (*of, run.generation, run.indexes.end) <= (inode, generation, index)
        });
        let (of, run, first) = self.runs.get(position)?;
        let is_named = (*of, run.generation) == (inode, generation)
            && run.indexes.contains(&index)
            && run.place(index).chain == chain;
        is_named.then(|| first + u128::from(index - run.indexes.start))
    }
}

/// A bit's page, its word in that page, and its mask.
fn position_of(bit: u128) -> (u128, usize, u64) {
    (bit / PAGE_BITS, (bit % PAGE_BITS / 64) as usize, 1 << (bit % 64))
}
