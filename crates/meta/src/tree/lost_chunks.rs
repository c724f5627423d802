//! The chunks that a restore or a check found lost. Reads do not need these rows: they let the status, syncs and renames tell of
//! the loss until the files have been deleted or replaced.
//!
//! A row names a chunk and not a file, so it covers the snapshots and the restored copies that share the chunk. That is sound
//! because nothing copies a chunk that lacks some of its file's bytes.

use std::collections::BTreeMap;
use std::ops::Range;

use catena_types::{ChunkId, Feature};
use catena_wire::meta::LostChunk;

use super::{Change, Totals, Tree, set_counted};

const REVIEWED_AT_ONCE: usize = 256;

impl Tree {
    /// Replaces the rows, which an earlier restore may have left. `all` says of each chunk whether only its end is lost.
    pub fn record_lost_chunks(&mut self, all: &BTreeMap<ChunkId, bool>) {
        while let Some((&chunk, _)) = self.lost_chunks.first_key_value() {
            self.set_lost_chunk(chunk, None);
        }
        self.rows_for_losses(all)
            .into_iter()
            .for_each(|(first, lost)| self.set_lost_chunk(first, Some(lost)));
    }

    /// One row for each run of these chunks, if the format level allows any.
    pub fn rows_for_losses(&self, all: &BTreeMap<ChunkId, bool>) -> BTreeMap<ChunkId, LostChunk> {
        let all = Vec::from_iter(all.iter().filter(|_| self.format_level.allows(Feature::RestoreRecords)));
        let runs = all.chunk_by(|one, next| (&ChunkId { index: one.0.index + 1, ..*one.0 }, one.1) == *next);
        BTreeMap::from_iter(runs.map(|run| {
            let (&first, &is_partial) = run[0];
            (first, LostChunk { end: first.index + run.len() as u64, is_partial })
        }))
    }

    /// The first chunk and the end of the row which says that this chunk lacks bytes that its file's record does not list.
    pub fn row_of_missing(&self, chunk: ChunkId) -> Option<(ChunkId, u64)> {
        let (&first, lost) = self.lost_chunks.range(ChunkId { index: 0, ..chunk }..=chunk).next_back()?;
        (chunk.index < lost.end && !lost.is_partial).then_some((first, lost.end))
    }

    /// The indexes of all such chunks that have this chunk's creator and generation.
    pub fn missing_indexes(&self, chunk: ChunkId) -> impl Iterator<Item = Range<u64>> {
        let rows =
            self.lost_chunks.range(ChunkId { index: 0, ..chunk }..=ChunkId { index: u64::MAX, ..chunk });
        rows.filter(|(_, lost)| !lost.is_partial).map(|(first, lost)| first.index..lost.end)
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

    pub fn has_loss(&self, ChunkId { inode, generation, index }: ChunkId, lost: LostChunk) -> bool {
        if lost.is_partial {
            self.inodes.get(&inode).is_some_and(|file| !file.record.lost().is_empty())
        } else {
            let mut runs = self.layouts_using(inode).flat_map(|layout| layout.runs());
            runs.any(|run| {
                run.generation == generation && run.indexes.start < lost.end && index < run.indexes.end
            })
        }
    }

    pub(super) fn set_lost_chunk(&mut self, chunk: ChunkId, lost: Option<LostChunk>) {
        set_counted(&mut self.lost_chunks, chunk, lost, &mut self.totals, |_, _| Totals::of_lost_chunk());
    }
}
