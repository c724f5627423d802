//! Says how late a chunk may have been written, as a revision of the volume's log.
//!
//! Each file records where its last write epoch ended ([`LastWrite`]). That would put all its chunks at the time of its
//! newest write. So a file that is written again after a snapshot or a rollback first saves the old value, as a [`Milestone`].
//!
//! Invariant: no answer is too early. Without a record, the answer is when the volume began to keep them, or else "now".

use std::collections::BTreeSet;

use catena_types::sabotage::Bug;
use catena_types::{ChunkId, Epoch, InodeId};
use serde::{Deserialize, Serialize};

use super::views::View;
use super::{Change, Inode, Snapshot, Taint, Tree, WriteEpoch};

/// Later than every revision: a write may be in progress.
pub const NOW: u64 = u64::MAX;
/// A file keeps this many besides those that its snapshots and their copies need.
const MAX_MILESTONES: usize = 8;
/// While a doubt is open, dropping one could put a chunk in doubt which has been readable so far.
const MAX_MILESTONES_IN_DOUBT: usize = 128;

/// Where a file's last write epoch ended, and its [`WritePattern`]. Every inode has one, so the two share a word. The default
/// is for a file with no record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastWrite(u64);

/// What is known of all the writes to a file since it was last empty. Each variant promises more than the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WritePattern {
    Unknown = 0,
    /// They left no gap and no hole, so each chunk holds all of the file's bytes there.
    Dense = 1,
    /// Nor did they change or cut any byte, so whatever bytes a chunk has are right.
    AppendOnly = 2,
}

impl LastWrite {
    pub fn new(revision: u64, pattern: WritePattern) -> Self {
        Self(revision << 2 | pattern as u64)
    }

    pub fn revision(self) -> u64 {
        self.0 >> 2
    }

    pub fn pattern(self) -> WritePattern {
        match self.0 & 3 {
            1 => WritePattern::Dense,
            2 => WritePattern::AppendOnly,
            _ => WritePattern::Unknown,
        }
    }

    pub fn is_dense(self) -> bool {
        self.pattern() >= WritePattern::Dense
    }

    /// The same, but promising no more than `pattern`.
    pub fn at_most(self, pattern: WritePattern) -> Self {
        Self::new(self.revision(), self.pattern().min(pattern))
    }
}

/// A file's [`LastWrite`] as it was when a write epoch began, or when the file was removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Milestone {
    /// The latest epoch at the time.
    pub epoch: Epoch,
    /// The chunks of lower generations were frozen by then.
    pub frozen_below: u64,
    pub last_write: LastWrite,
}

/// What is known of the chunks that one inode created, beyond its [`LastWrite`]. It lasts while any layout may name them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteHistory {
    /// Oldest first.
    pub milestones: Vec<Milestone>,
    /// The operator has accepted the chunks in the doubts that were noticed up to this epoch.
    pub accepted: Epoch,
    /// The generation and the index of each chunk that a restore found changed in place, in order.
    pub changed_since_backup: Vec<(u64, u64)>,
}

impl Inode {
    /// The file's chunks must hold every byte below this.
    pub fn dense_size(&self) -> u64 {
        if self.last_write.is_dense() { self.record.size } else { 0 }
    }
}

impl Tree {
    /// Every write to the chunk that began before the epoch `as_of` had ended by this revision.
    pub fn written_until(&self, chunk: ChunkId, as_of: Epoch) -> u64 {
        let known = self.last_write_to(chunk, as_of).zip(self.writes_recorded_from);
        known.map_or(NOW, |(last_write, recorded_from)| last_write.revision().max(recorded_from))
    }

    /// The record that covers those writes. `None` if one may be in progress, or nothing is known of the chunk.
    pub fn last_write_to(
        &self,
        ChunkId { inode, generation, .. }: ChunkId,
        as_of: Epoch,
    ) -> Option<LastWrite> {
        let milestone =
            self.milestones(inode).iter().find(|it| it.epoch >= as_of || it.frozen_below > generation);
        match (milestone, self.inodes.get(&inode)) {
            (Some(milestone), _) => Some(milestone.last_write),
            _ if self.write_epochs.contains_key(&inode)
                && !self.only_awaits_a_trim(inode)
                && !Bug::OpenEpochUndoubted.is_on() =>
            {
                None
            }
            (None, Some(file)) => Some(file.last_write),
            // It was written after its last milestone, and an earlier release saved none at its removal.
            (None, None) if !self.milestones(inode).is_empty() => None,
            (None, None) => self.layouts_using(inode).next().map(|_| LastWrite::default()),
        }
    }

    /// Whether the file has a write epoch only for its dirty tail. Nobody has been granted that epoch.
    pub fn only_awaits_a_trim(&self, inode: InodeId) -> bool {
        self.write_epochs.get(&inode)
            == Some(&WriteEpoch { taint: Taint::DirtyTail, ..WriteEpoch::default() })
    }

    /// Whether the file was dense when its snapshot was taken.
    pub fn is_dense_view(&self, view: &View) -> bool {
        self.was_dense(view.member, view.snapshot)
    }

    pub fn was_dense(&self, member: InodeId, snapshot: &Snapshot) -> bool {
        let after = self.milestones(member).iter().find(|it| it.frozen_below >= snapshot.frozen_below);
        let live = || self.inodes.get(&member).map(|file| file.last_write);
        after.map(|it| it.last_write).or_else(live).is_some_and(LastWrite::is_dense)
    }

    /// The change that saves a live file's [`LastWrite`] before a write epoch begins, if a snapshot or a doubt needs it.
    pub fn milestone_before_write(&self, inode: InodeId, epoch: Epoch) -> Option<Change> {
        let (file, frozen_below) = (self.inodes.get(&inode)?, self.shared_below(inode));
        let (saved_at, saved_below) =
            self.milestones(inode).last().map(|it| (it.epoch, it.frozen_below)).unwrap_or_default();
        let has_new_doubt = self.doubts.last_noticed() > saved_at && !file.layout.is_empty();
        let milestone = Milestone { epoch, frozen_below, last_write: file.last_write };
        (has_new_doubt || frozen_below > saved_below).then(|| self.with_milestone(inode, milestone))
    }

    /// The same before a file is removed, if other layouts may name its chunks.
    pub fn milestone_before_removal(&self, inode: InodeId, epoch: Epoch) -> Option<Change> {
        let milestone =
            Milestone { epoch, frozen_below: u64::MAX, last_write: self.inodes.get(&inode)?.last_write };
        let is_saved =
            self.milestones(inode).last().is_some_and(|it| it.frozen_below >= self.shared_below(inode));
        (self.layouts_using(inode).nth(1).is_some() && !is_saved)
            .then(|| self.with_milestone(inode, milestone))
    }

    fn with_milestone(&self, inode: InodeId, milestone: Milestone) -> Change {
        let mut history = self.write_histories.get(&inode).cloned().unwrap_or_default();
        let milestones = &mut history.milestones;
        milestones.push(milestone);
        let limit = if self.doubts.count() > 0 { MAX_MILESTONES_IN_DOUBT } else { MAX_MILESTONES };
        while milestones.len() > limit {
            let spare = self.spare_milestones(inode, milestones);
            if spare.len() < limit {
                break;
            }
            let is_for_doubt = |&position: &usize| {
                let after =
                    position.checked_sub(1).map(|before| milestones[before].epoch).unwrap_or_default();
                self.doubts.noticed().any(|epoch| after < epoch && epoch <= milestones[position].epoch)
            };
            let position = spare.iter().copied().find(|it| !is_for_doubt(it)).unwrap_or(spare[0]);
            let (dropped, next) =
                (milestones.remove(position).last_write, &mut milestones[position].last_write);
            *next = next.at_most(dropped.pattern());
        }
        Change::WriteHistory { inode, history: Some(history) }
    }

    /// The positions of the milestones that date no layout's newest chunks, except for the last position.
    fn spare_milestones(&self, inode: InodeId, milestones: &[Milestone]) -> Vec<usize> {
        let newest =
            self.layouts_using(inode).filter_map(|it| it.runs().iter().map(|run| run.generation).max());
        let needed = newest.map(|generation| milestones.partition_point(|it| it.frozen_below <= generation));
        let needed = BTreeSet::from_iter(needed);
        (0..milestones.len() - 1).filter(|position| !needed.contains(position)).collect()
    }

    fn milestones(&self, inode: InodeId) -> &[Milestone] {
        self.write_histories.get(&inode).map_or(&[], |history| &history.milestones)
    }
}
