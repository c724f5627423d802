//! Decides which chunks of a restored tree no longer have the bytes that they had at the backup, and records that.
//!
//! - A chunk that has been deleted needs no record: reading it is an error.
//! - A chunk that has been cut short lacks some bytes. The file's record lists those as lost.
//! - A dense file's chunk that was short before the backup counts as missing, since a returning drive may yet fill it.
//! - A chunk that has been overwritten is in doubt.
//! - A file that was being written, and whose writer went on, is *unfinished*. It has dropped writes, as if that writer had died.
//!
//! Each chunk says when it was last [changed in place](InPlaceChange), so none of this is a guess.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use catena_types::{
    CHUNK_BYTES, ChainId, ChainVersion, ChunkId, Epoch, Era, Feature, FilePart, InPlaceChange, InodeId,
    Layout, Place, Run,
};
use catena_wire::storage::ChunkCopy;

use crate::tree::{AwaitedMerge, Cause, Change, Doubt, Inode, LastWrite, Purpose, Taint, Tree, WritePattern};

/// A generation that no chunk has, so that reading a chunk bound to it is an error.
const LOST_GENERATION: u64 = 0;

/// When a backup was taken, in epochs.
pub struct BackupTime {
    latest: Epoch,
    /// The write epochs that were in progress.
    open: BTreeMap<InodeId, Epoch>,
    /// The files that had an owner, and the saves that were open. The writers of a shared log lose only what a restore always loses.
    written: BTreeMap<InodeId, Purpose>,
    /// No leader has listed all the open files, as in a copy of a store. So any file that has grown since may be a save that was open.
    lacks_list: bool,
    /// The files that are known to have been logs.
    logs: BTreeSet<InodeId>,
    /// The files whose last chunk may have had bytes past their size, as after a truncation.
    untrimmed: BTreeSet<InodeId>,
    /// Storage servers that record no changes in place may have run since.
    pub predates_records: bool,
}

/// A chunk that has changed since the backup.
#[derive(Clone)]
pub struct Damage {
    pub chain: ChainId,
    pub chunk: ChunkId,
    /// The bytes of the file that are past the chunk's end. May be empty.
    lost: Range<u64>,
    pub is_overwritten: bool,
}

impl BackupTime {
    /// `tree` is as the backup has it, and `latest` is the last epoch that was used before the backup began.
    pub fn of(tree: &Tree, latest: Epoch) -> Self {
        let open = tree.write_epochs.iter().map(|(&inode, it)| (inode, it.epoch)).collect();
        // An earlier format level never tells logs from saves, and a log must stay readable.
        let has_purposes = tree.format_level.allows(Feature::WritersAtBackup);
        let purpose_of = |inode| match tree.open_at_backup.get(&inode) {
            Some(&purpose) => purpose,
            None if has_purposes => Purpose::Save,
            None => Purpose::Log,
        };
        let owned = tree.writers.iter().map(|&(inode, _)| inode).filter(|it| tree.write_epochs[it].owned);
        let saves = tree.open_at_backup.iter().filter(|it| *it.1 == Purpose::Save).map(|(&inode, _)| inode);
        let written = owned.chain(saves).map(|inode| (inode, purpose_of(inode))).collect();
        let lacks_list = has_purposes && !tree.open_at_backup.keys().any(|&inode| tree.is_directory(inode));
        let logs = tree.open_at_backup.iter().filter(|it| *it.1 == Purpose::Log).map(|it| *it.0).collect();
        let untrimmed = tree.inodes.iter().filter(|&(inode, file)| {
            lacks_list && (file.record.is_restored() || tree.taint(inode) != Taint::Clean)
        });
        Self {
            untrimmed: untrimmed.map(|(inode, _)| inode).collect(),
            latest,
            open,
            written,
            lacks_list,
            logs,
            predates_records: !tree.format_level.allows(Feature::Doubts),
        }
    }

    /// Whether the chunk has bytes that its file lacks, although that file was being written at the backup, or may have been.
    pub fn shows_unfinished(&self, tree: &Tree, copy: &ChunkCopy) -> bool {
        let ChunkId { inode, generation, index } = copy.chunk;
        let was_written = self.written.contains_key(&inode);
        if !(was_written || self.lacks_list && !self.logs.contains(&inode)) || copy.chunk.is_fence() {
            return false;
        }
        let Some(file) = tree.inodes.get(&inode) else { return false };
        let place = file.layout.place(index);
        let is_longer = copy.length > FilePart::of(file.record.size, index, false).length;
        if place.is_some_and(|place| place.generation == generation) {
            // A frozen chunk keeps what a truncation has cut off. Any other loses that before it grows.
            let is_trimmed = !self.untrimmed.contains(&inode)
                || copy.in_place_change.is_some_and(|change| self.is_later(inode, change));
            return generation >= tree.frozen_below(inode) && is_longer && (was_written || is_trimmed);
        }
        let is_later = generation >= self.open.get(&inode).map_or(self.latest.0 + 1, |it| it.0);
        // No descriptor can write after a restore, so a later era's chunk is another save's.
        let may_continue = Era::of_epoch(Epoch(generation)) <= Era::of_epoch(self.latest);
        is_later && copy.length > 0 && (was_written || may_continue && (is_longer || place.is_none()))
    }

    /// Whether this change to a chunk of the file may have come after the backup.
    fn is_later(&self, inode: InodeId, change: InPlaceChange) -> bool {
        let (InPlaceChange::Cut(epoch) | InPlaceChange::Overwritten(epoch)) = change;
        epoch > self.latest || self.open.get(&inode) == Some(&epoch)
    }

    /// Has the volume survey the chain again after any merge that comes later than the version `surveyed`.
    pub fn await_merge(&self, tree: &mut Tree, era: Era, chain: ChainId, surveyed: ChainVersion) {
        // If the backup still awaited a merge itself, the time of the earlier backup covers both.
        let mut merge = tree.awaited_merges.get(&chain).cloned().unwrap_or_else(|| {
            AwaitedMerge::new(self.latest, self.open.values().copied().collect(), era.first_epoch(), surveyed)
        });
        merge.restored_at = era.first_epoch();
        tree.apply(Change::AwaitedMerge { chain, merge: Some(merge) });
    }

    pub fn is_log(&self, unfinished: InodeId) -> bool {
        self.written.get(&unfinished) == Some(&Purpose::Log)
    }

    /// For a chunk that the tree names. `change` is its last change in place.
    pub fn damage(
        &self,
        tree: &Tree,
        chain: ChainId,
        copy: &ChunkCopy,
        change: InPlaceChange,
    ) -> Option<Damage> {
        let chunk = copy.chunk;
        let file = tree.inodes.get(&chunk.inode)?;
        // Nobody changes a frozen chunk. Any other chunk that a layout names belongs to a live file.
        let may_have_changed = file.layout.place(chunk.index)?.generation == chunk.generation
            && chunk.generation >= tree.frozen_below(chunk.inode)
            && self.is_later(chunk.inode, change);
        let start = chunk.index * u64::from(CHUNK_BYTES);
        let length = FilePart::of(file.record.size, chunk.index, false).length;
        let is_overwritten =
            matches!(change, InPlaceChange::Overwritten(_)) && tree.format_level.allows(Feature::Doubts);
        // A sparse file's chunk may always have been short, and the doubt covers its end too.
        let end = if is_overwritten && !file.last_write.is_dense() { copy.length } else { length };
        let lost = start + u64::from(copy.length)..start + u64::from(end);
        (may_have_changed && (is_overwritten || !lost.is_empty())).then_some(Damage {
            chain,
            chunk,
            lost,
            is_overwritten,
        })
    }
}

impl Damage {
    /// Adds the `short` chunks of the files that are about to lose their density, and would then read as zeros there. Returns the
    /// other short chunks that `all` lacks.
    pub fn add_short(
        all: &mut Vec<Self>,
        short: Vec<(ChainId, ChunkCopy)>,
        tree: &Tree,
    ) -> Vec<(ChainId, ChunkId)> {
        let known = BTreeSet::from_iter(all.iter().filter(|it| !it.lost.is_empty()).map(|it| it.chunk));
        let cut_files = BTreeSet::from_iter(known.iter().map(|chunk| chunk.inode));
        let mut others = Vec::new();
        for (chain, ChunkCopy { chunk, length, .. }) in
            short.into_iter().filter(|it| !known.contains(&it.1.chunk))
        {
            let is_named = |file: &&Inode| {
                file.layout.place(chunk.index) == Some(Place { generation: chunk.generation, chain })
            };
            match cut_files.get(&chunk.inode).and_then(|inode| tree.inodes.get(inode)).filter(is_named) {
                Some(file) => {
                    let start = chunk.index * u64::from(CHUNK_BYTES);
                    let end = FilePart::of(file.record.size, chunk.index, false).length;
                    let lost = start + u64::from(length)..start + u64::from(end);
                    all.push(Self { chain, chunk, lost, is_overwritten: false });
                }
                None => others.push((chain, chunk)),
            }
        }
        others
    }

    pub fn record_all(mut all: Vec<Self>, tree: &mut Tree, era: Era) {
        all.sort_by_key(|it| it.chunk);
        for of_file in all.chunk_by(|one, next| one.chunk.inode == next.chunk.inode) {
            record_overwritten(tree, era, of_file[0].chunk.inode, of_file);
            record_lost(tree, of_file[0].chunk.inode, of_file);
        }
    }
}

fn record_overwritten(tree: &mut Tree, era: Era, inode: InodeId, damage: &[Damage]) {
    let overwritten = damage.iter().filter(|it| it.is_overwritten);
    let mut chunks = BTreeSet::from_iter(overwritten.map(|it| (it.chunk.generation, it.chunk.index)));
    if !chunks.is_empty() {
        let mut history = tree.write_histories.get(&inode).cloned().unwrap_or_default();
        chunks.extend(history.changed_since_backup);
        history.changed_since_backup = chunks.into_iter().collect();
        tree.apply(Change::WriteHistory { inode, history: Some(history) });
        // Once these bytes have been accepted, a copy from before the restore may lack them.
        let pattern = tree.inodes[&inode].last_write.pattern().min(WritePattern::Dense);
        tree.apply(Change::LastWrite { inode, last_write: LastWrite::new(era.first_revision(), pattern) });
    }
}

fn record_lost(tree: &mut Tree, inode: InodeId, damage: &[Damage]) {
    let shortened = damage.iter().filter(|it| !it.lost.is_empty());
    let last_write = tree.inodes[&inode].last_write;
    if last_write.is_dense() && shortened.clone().next().is_some() {
        // The record says exactly which bytes are lost, so the file may be written beyond them.
        tree.apply(Change::LastWrite { inode, last_write: last_write.at_most(WritePattern::Unknown) });
    }
    if tree.format_level.allows(Feature::LostRanges) {
        let mut record = tree.inodes[&inode].record.clone();
        record
            .set_detail(true, record.lost().into_iter().chain(shortened.map(|it| it.lost.clone())).collect());
        tree.apply(Change::Inode { inode, record: Some(record) });
    } else {
        let lost =
            |it: &Damage| Run::single(it.chunk.index, Place { generation: LOST_GENERATION, chain: it.chain });
        tree.apply(Change::Layout { inode, unbound: 0..0, bound: Layout::from_iter(shortened.map(lost)) });
    }
}

/// Puts a chain's overwritten chunks in doubt. `announced` is the version of the chain that makes clients ask about them.
pub fn open_doubt(tree: &mut Tree, era: Era, chain: ChainId, announced: ChainVersion) {
    let mut doubts = tree.doubts.chains.get(&chain).cloned().unwrap_or_default();
    doubts.open.push(Doubt { before: announced, noticed: era.first_epoch(), cause: Cause::Restore });
    tree.apply(Change::Doubts { chain, doubts });
}
