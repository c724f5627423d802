//! Finds the restored chunks that a merge has changed after the restore.
//!
//! A restore compares the backup only with the copies that serve. A drive that was away may have overwrites and cuts from after the
//! backup, and a merge brings those in. So the volume remembers when the backup was taken, until no such drive is left, and surveys
//! the chain again after each merge.
//!
//! Invariant: no restored chunk is called clear at a version of its chain that announces a merge which has not been surveyed.

use catena_types::sabotage::Bug;
use catena_types::{CHUNK_BYTES, ChainId, ChainVersion, ChunkId, Epoch, InPlaceChange};
use catena_wire::storage::ChunkCopy;
use serde::{Deserialize, Serialize};

use super::{Cause, Change, Doubt, Tree};

/// Each chain's row has a copy of them.
const MAX_OPEN_EPOCHS: usize = 64;

/// A chain that had copies away when the volume was restored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AwaitedMerge {
    /// A change in a later epoch, or in one of `open`, may have come after the backup.
    latest: Epoch,
    open: Vec<Epoch>,
    /// The chunks of earlier generations have been frozen since the restore.
    pub restored_at: Epoch,
    /// The chain's chunks were last compared with the backup at this version, or a later one.
    pub surveyed: ChainVersion,
}

impl AwaitedMerge {
    /// For a backup at which `latest` was the last epoch, and the write epochs `open` were in progress.
    pub fn new(latest: Epoch, mut open: Vec<Epoch>, restored_at: Epoch, surveyed: ChainVersion) -> Self {
        open.sort_unstable();
        let latest = open.get(MAX_OPEN_EPOCHS).map_or(latest, |left_out| Epoch(left_out.0.saturating_sub(1)));
        open.truncate(MAX_OPEN_EPOCHS);
        Self { latest, open, restored_at, surveyed }
    }

    pub fn covers(&self, chunk: ChunkId) -> bool {
        chunk.generation < self.restored_at.0 && !chunk.is_fence()
    }

    /// Whether the chunk has been changed in place since the backup.
    pub fn has_changed(&self, copy: &ChunkCopy) -> bool {
        let is_later = |(InPlaceChange::Cut(epoch) | InPlaceChange::Overwritten(epoch))| {
            epoch > self.latest || self.open.contains(&epoch) && !Bug::MergedOpenWriteServed.is_on()
        };
        self.covers(copy.chunk) && copy.in_place_change.is_some_and(is_later)
    }
}

impl Tree {
    /// The chain's row, if this version of the chain may have merged chunks that no survey has seen.
    pub fn unsurveyed_merge(&self, chain: ChainId, version: ChainVersion) -> Option<&AwaitedMerge> {
        self.awaited_merges
            .get(&chain)
            .filter(|it| version.outdates_caches_from(it.surveyed) && !Bug::VerdictBeforeSurvey.is_on())
    }

    /// The changes that put chunks which [have changed](AwaitedMerge::has_changed) in doubt, if a file uses them. `before` is the
    /// chain's last rollback.
    pub fn doubts_after_merge(
        &self,
        chain: ChainId,
        changed: &[ChunkCopy],
        before: ChainVersion,
        noticed: Epoch,
    ) -> Vec<Change> {
        let mut chunks =
            Vec::from_iter(changed.iter().filter(|it| self.would_show_change(it)).map(|it| it.chunk));
        chunks.sort_unstable();
        let mut changes = Vec::new();
        for of_file in chunks.chunk_by(|one, next| one.inode == next.inode) {
            let inode = of_file[0].inode;
            let mut history = self.write_histories.get(&inode).cloned().unwrap_or_default();
            history.changed_since_backup.extend(of_file.iter().map(|it| (it.generation, it.index)));
            history.changed_since_backup.sort_unstable();
            history.changed_since_backup.dedup();
            changes.push(Change::WriteHistory { inode, history: Some(history) });
        }
        if !changes.is_empty() {
            let mut doubts = self.doubts.chains.get(&chain).cloned().unwrap_or_default();
            doubts.open.push(Doubt { before, noticed, cause: Cause::Restore });
            changes.push(Change::Doubts { chain, doubts });
        }
        changes
    }

    /// A cut does no harm past the end of every file, or where the restore has recorded it.
    fn would_show_change(&self, &ChunkCopy { chunk, length, in_place_change, .. }: &ChunkCopy) -> bool {
        let Some(used) = self.published_length(chunk) else { return false };
        let end = chunk.index * u64::from(CHUNK_BYTES) + u64::from(length);
        let lost = self.inodes.get(&chunk.inode).map(|file| file.record.lost()).unwrap_or_default();
        matches!(in_place_change, Some(InPlaceChange::Overwritten(_)))
            || length < used && !lost.iter().any(|bytes| bytes.contains(&end))
    }
}
