//! The chunks that layouts name, with one bit for each that says whether it has been seen.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use catena_types::{ChainId, ChunkId, InodeId, Layout, Place, Run};

#[derive(Default)]
pub struct Expected {
    /// In the order of inodes and indexes, each with the number of its first bit.
    runs: Vec<(InodeId, Run, u64)>,
    bits: u64,
    seen: Vec<AtomicU64>,
}

impl Expected {
    /// Inodes come in order.
    pub fn add(&mut self, inode: InodeId, layout: &Layout) {
        for run in layout.runs() {
            self.runs.push((inode, run.clone(), self.bits));
            self.bits += run.length();
        }
        self.seen.resize_with(self.bits.div_ceil(64) as usize, AtomicU64::default);
    }

    /// Returns whether it was expected on this chain.
    pub fn see(&self, chain: ChainId, chunk: ChunkId) -> bool {
        let ChunkId { inode, generation, index } = chunk;
        let position = self.runs.partition_point(|(of, run, _)| (*of, run.indexes.end) <= (inode, index));
        let names_it = |(of, run, _): &&(InodeId, Run, u64)| {
            *of == inode && run.indexes.contains(&index) && run.place(index) == Place { generation, chain }
        };
        let Some((_, run, first)) = self.runs.get(position).filter(names_it) else { return false };
        let (word, mask) = self.bit(first + index - run.indexes.start);
        word.fetch_or(mask, Relaxed);
        true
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

    fn bit(&self, number: u64) -> (&AtomicU64, u64) {
        (&self.seen[(number / 64) as usize], 1 << (number % 64))
    }
}
