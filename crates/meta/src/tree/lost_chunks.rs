//! The chunks that a restore found lost. Reads do not need these rows: they let the status tell of the loss until the
//! files have been deleted or replaced.

use std::collections::BTreeMap;

use catena_types::{ChunkId, Feature, Place};

use super::{Change, LostChunk, Totals, Tree, set_counted};

const REVIEWED_AT_ONCE: usize = 256;

impl Tree {
    /// Replaces the rows, which an earlier restore may have left.
    pub fn record_lost_chunks(&mut self, all: &BTreeMap<ChunkId, LostChunk>) {
        while let Some((&chunk, _)) = self.lost_chunks.first_key_value() {
            self.set_lost_chunk(chunk, None);
        }
        for (&chunk, &lost) in all {
            let before = chunk.index.checked_sub(1).and_then(|index| all.get(&ChunkId { index, ..chunk }));
            if before != Some(&lost) && self.format_level.allows(Feature::RestoreRecords) {
                self.set_lost_chunk(chunk, Some(lost));
            }
        }
    }

    /// Reviews a few rows from `cursor` on, and returns the changes that remove those whose loss no file has any more.
    pub fn review_lost_chunks(&self, cursor: &mut ChunkId) -> Vec<Change> {
        let mut rows = self.lost_chunks.range(*cursor..);
        let ended =
            rows.by_ref().take(REVIEWED_AT_ONCE).filter(|&(&chunk, &lost)| !self.has_loss(chunk, lost));
        let changes = ended.map(|(&chunk, _)| Change::LostChunk { chunk, lost: None }).collect();
        *cursor = rows.next().map(|(&chunk, _)| chunk).unwrap_or_default();
        changes
    }

    fn has_loss(&self, ChunkId { inode, generation, index }: ChunkId, lost: LostChunk) -> bool {
        if lost.is_partial {
            self.inodes.get(&inode).is_some_and(|file| !file.record.lost().is_empty())
        } else {
            self.is_named(inode, index, Place { generation, chain: lost.chain })
        }
    }

    pub(super) fn set_lost_chunk(&mut self, chunk: ChunkId, lost: Option<LostChunk>) {
        set_counted(&mut self.lost_chunks, chunk, lost, &mut self.totals, |_, _| Totals::of_lost_chunk());
    }
}
