//! The chunks that only a backup names.
//!
//! A write may replace a chunk with a copy, as it does with every frozen chunk. A backup names the old chunk, and a
//! restore cannot tell the copy from a chunk that was written after a truncation. So the old chunk is kept, or one
//! appended byte would cost a restore the whole chunk. The sweep deletes it once the recent backups are all newer than
//! the copy, or the file no longer has a chunk there.
//!
//! A file that a rename replaces is *displaced*. A backup knows nothing of its successor, so all its chunks count as replaced,
//! for as long as the name exists. If the successor is renamed, its new name counts too.

use std::ops::Range;

use catena_types::{CHUNK_BYTES, ChunkId, InodeId};
use catena_wire::meta::Name;

use super::{Backups, Change, Displaced, Replaced, Totals, Tree, include, set_counted};

/// Chunks are kept for this many of the latest complete backups.
const PROTECTED_BACKUPS: u64 = 2;
/// A backup asks for chunks to be kept before it reads the log, and again after that.
const RAISES_PER_BACKUP: u32 = 2;

impl Backups {
    /// From now on, a backup may name the chunks of generations under `below`.
    pub fn raised(mut self, below: u64, is_complete: bool) -> Self {
        self.below = below;
        let [latest, earlier, _] = self.raises;
        if !is_complete {
            self.raises[0] = latest.saturating_add(1);
        } else if latest > 0 {
            // Any other completion is a retry.
            (self.completed, self.raises) = (self.completed + 1, [0, latest, earlier]);
        }
        self
    }

    /// How many more copies of each chunk may be kept because backups have failed. Nothing tells those from slow ones.
    pub fn copies_for_failures(&self) -> u64 {
        self.raises.iter().map(|raises| u64::from(raises.saturating_sub(RAISES_PER_BACKUP))).sum()
    }
}

impl Tree {
    /// The rows of replaced chunks that share a chunk with `indexes`, last first.
    pub fn replaced_in(
        &self,
        inode: InodeId,
        generation: u64,
        indexes: Range<u64>,
    ) -> impl Iterator<Item = (ChunkId, Replaced)> {
        let chunk = |index| ChunkId { inode, generation, index };
        let before_end = self.replaced.range(chunk(0)..chunk(indexes.end)).rev();
        before_end.map(|(&first, &row)| (first, row)).take_while(move |(_, row)| row.end > indexes.start)
    }

    pub fn is_kept_for_backups(&self, ChunkId { inode, generation, index }: ChunkId) -> bool {
        let has_successor = |it: &Displaced| self.find(it.directory, &it.name).is_some();
        self.replaced_in(inode, generation, index..index.saturating_add(1)).next().is_some()
            && (self.files_using(inode).any(|(_, layout)| layout.place(index).is_some())
                || self.names_keeping(inode).any(has_successor))
    }

    /// The changes that record these chunks as replaced now, if a backup may name them.
    pub fn replacement(&self, inode: InodeId, generation: u64, indexes: Range<u64>) -> Vec<Change> {
        if generation < self.backups.below { self.keeping(inode, generation, indexes) } else { Vec::new() }
    }

    /// For a file that is being displaced. If a backup may name some of its chunks, these changes keep the last of the later ones too.
    /// Only that can show a restore that the backup has an unfinished file.
    pub fn keeping_of_later_chunk(&self, inode: InodeId) -> Vec<Change> {
        let file = &self.inodes[&inode];
        let end = file.record.size.div_ceil(CHUNK_BYTES.into());
        let mut runs = file.layout.runs().iter().filter(|run| run.indexes.start < end);
        let first = ChunkId { inode, ..ChunkId::default() };
        let has_earlier = self.replaced.range(first..).next().is_some_and(|(chunk, _)| chunk.inode == inode);
        let Some(run) = runs.rfind(|run| has_earlier && run.generation >= self.backups.below) else {
            return Vec::new();
        };
        let end = end.min(run.indexes.end);
        self.keeping(self.origins(inode).inode(inode, run.generation), run.generation, end - 1..end)
    }

    fn keeping(&self, inode: InodeId, generation: u64, mut indexes: Range<u64>) -> Vec<Change> {
        let (mut changes, after_backups) = (Vec::new(), self.backups.completed);
        for (first, row) in
            self.replaced_in(inode, generation, indexes.start.saturating_sub(1)..indexes.end + 1)
        {
            let overlaps = first.index < indexes.end && indexes.start < row.end;
            if overlaps || row.after_backups == after_backups {
                indexes = indexes.start.min(first.index)..indexes.end.max(row.end);
                changes.push(Change::Replaced { first, replaced: None });
            }
        }
        let first = ChunkId { inode, generation, index: indexes.start };
        changes
            .push(Change::Replaced { first, replaced: Some(Replaced { end: indexes.end, after_backups }) });
        changes
    }

    /// A chunk that was replaced after backup N was complete may be in backup N + 1, which was under way.
    pub(super) fn set_backups(&mut self, backups: Backups) {
        self.backups = backups;
        let oldest = backups.completed.saturating_sub(PROTECTED_BACKUPS);
        for _ in self.replaced.extract_if(.., |_, row| row.after_backups < oldest) {
            self.totals -= Totals::of_replaced();
        }
        for (row, _) in self.displaced.extract_if(.., |_, after_backups| *after_backups < oldest) {
            self.totals -= Totals::of_displaced(&row.name);
            self.displaced_by_name.remove(&(row.directory, row.name, row.origin));
        }
    }

    /// The names for whose sake the chunks that `origin` created are kept.
    pub fn names_keeping(&self, origin: InodeId) -> impl Iterator<Item = &Displaced> {
        let first = Displaced { origin, directory: InodeId(0), name: Vec::new() };
        self.displaced.range(first..).map(|(it, _)| it).take_while(move |it| it.origin == origin)
    }

    /// The origins whose chunks are kept while this name exists, each with its count of backups.
    pub fn displaced_at(&self, (directory, name): (InodeId, &[u8])) -> Vec<(InodeId, u64)> {
        let key = |origin| (directory, Name::from(name), InodeId(origin));
        let keys = self.displaced_by_name.range(key(0)..=key(u64::MAX)).cloned();
        keys.map(|(directory, name, origin)| (origin, self.displaced[&Displaced { origin, directory, name }]))
            .collect()
    }

    pub(super) fn set_displaced(&mut self, file: Displaced, after_backups: Option<u64>) {
        let key = (file.directory, file.name.clone(), file.origin);
        include(&mut self.displaced_by_name, key, after_backups.is_some());
        set_counted(&mut self.displaced, file, after_backups, &mut self.totals, |it, _| {
            Totals::of_displaced(&it.name)
        });
    }

    pub(super) fn set_replaced(&mut self, first: ChunkId, replaced: Option<Replaced>) {
        set_counted(&mut self.replaced, first, replaced, &mut self.totals, |_, _| Totals::of_replaced());
    }
}
