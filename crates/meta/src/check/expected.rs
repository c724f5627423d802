//! The chunks that layouts name, with one bit for each that says whether it has been seen.
//!
//! Live files and preserved versions both count. A chunk that several of them share is listed once, under the inode that
//! it was written for.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use catena_types::{ChainId, ChunkId, InodeId, Run};

use crate::tree::{Contents, Tree};

#[derive(Default)]
pub struct Expected {
    /// In the order of inodes, generations and indexes, each with the number of its first bit.
    runs: Vec<(InodeId, Run, u64)>,
    bits: u64,
    seen: Vec<AtomicU64>,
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
                self.bits += run.indexes.end - start;
            }
        }
        self.seen.resize_with(self.bits.div_ceil(64) as usize, AtomicU64::default);
    }

    /// Whether the chunk is expected on this chain.
    pub fn contains(&self, chain: ChainId, chunk: ChunkId) -> bool {
        self.find(chain, chunk).is_some()
    }

    /// Returns whether it was expected on this chain.
    pub fn see(&self, chain: ChainId, chunk: ChunkId) -> bool {
        self.find(chain, chunk).map(|(word, mask)| word.fetch_or(mask, Relaxed)).is_some()
    }

    pub fn unseen(&self) -> impl Iterator<Item = (ChainId, ChunkId)> {
        self.runs.iter().flat_map(move |(inode, run, first)| {
            run.indexes.clone().zip(*first..).filter_map(move |(index, number)| {
                let (word, mask) = self.bit(number);
                let place = (word.load(Relaxed) & mask == 0).then(|| run.place(index))?;
                Some((place.chain, place.chunk(*inode, index)))
            })
        })
    }

    fn find(
        &self,
        chain: ChainId,
        ChunkId { inode, generation, index }: ChunkId,
    ) -> Option<(&AtomicU64, u64)> {
        let position = self.runs.partition_point(|(of, run, _)| {
            (*of, run.generation, run.indexes.end) <= (inode, generation, index)
        });
        let (of, run, first) = self.runs.get(position)?;
        let is_named = (*of, run.generation) == (inode, generation)
            && run.indexes.contains(&index)
            && run.place(index).chain == chain;
        is_named.then(|| self.bit(first + index - run.indexes.start))
    }

    fn bit(&self, number: u64) -> (&AtomicU64, u64) {
        (&self.seen[(number / 64) as usize], 1 << (number % 64))
    }
}
