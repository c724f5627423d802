//! Keeps track of the files whose bytes are missing, so that the status can say so, and no sync or rename vouches for them.

use std::collections::{BTreeMap, BTreeSet};

use catena_types::{ChainId, ChunkId, Epoch, Feature, InodeId, Layout};
use catena_wire::meta::{LostChunk, Reply, SearchCursor};

use super::Volume;
use super::writing::indexes;
use crate::tree::{Change, LatestLoss};

/// The most inodes and runs that one tick looks at, give or take one file's.
const CHECKED_PER_TICK: usize = 10_000;

/// What a leader knows of the chains that the operator has declared lost.
#[derive(Debug, Default)]
pub struct Abandoned {
    pub chains: BTreeSet<ChainId>,
    /// When it heard of the latest. Earlier write epochs may have chunks there that they have yet to publish.
    noticed: Epoch,
    /// When it last recorded a chunk as missing.
    last_missing: Epoch,
    /// The last search found a file with data on them.
    has_files: bool,
    /// No live inode below this has data on them, and none at all if it is `None`. Unlike the search, which goes by names, this
    /// misses no file that is renamed, has no name, or gets such a chunk later.
    first_unchecked: Option<InodeId>,
}

impl Volume {
    pub(super) fn has_lost_files(&self) -> bool {
        self.abandoned.has_files || !self.tree.lost_chunks.is_empty() || self.tree.totals.damaged_records > 0
    }

    /// While this holds, clients ask about each file that they sync.
    pub(super) fn may_have_lost_files(&self) -> bool {
        let Abandoned { chains, noticed, first_unchecked, .. } = &self.abandoned;
        let mut writers = self.tree.writers.iter().map(|(inode, _)| self.tree.write_epochs[inode].epoch);
        self.has_lost_files()
            || first_unchecked.is_some()
            || !chains.is_empty() && writers.any(|epoch| epoch < *noticed)
    }

    /// If files may be lost, an epoch by which all of them were.
    pub(super) fn lost_files_noticed(&self) -> Option<Epoch> {
        let term_began = Epoch(self.serial >> Epoch::TERM_SHIFT << Epoch::TERM_SHIFT);
        let unstored = || term_began.max(self.abandoned.noticed).max(self.abandoned.last_missing);
        self.may_have_lost_files().then(|| self.stored_date_of_losses().unwrap_or_else(unstored))
    }

    /// `None` unless it covers all that this leader knows of.
    fn stored_date_of_losses(&self) -> Option<Epoch> {
        let stored = self.tree.latest_loss.as_ref()?;
        (stored.noticed >= self.abandoned.last_missing && self.abandoned.chains.is_subset(&stored.abandoned))
            .then_some(stored.noticed)
    }

    /// Without this record, each new leader would date the losses to its own start, and schedules would keep ever more snapshots.
    pub(super) fn store_date_of_losses(&mut self) {
        if self.tree.format_level.allows(Feature::DatedLosses)
            && self.stored_date_of_losses().is_none()
            && let Some(noticed) = self.lost_files_noticed()
        {
            let mut abandoned = self.abandoned.chains.clone();
            abandoned.extend(self.tree.latest_loss.iter().flat_map(|it| &it.abandoned));
            self.change(Change::LatestLoss(LatestLoss { noticed, abandoned }));
        }
    }

    /// Takes in the chain table's list, which only grows while this process runs.
    pub fn learn_abandoned_chains(&mut self, chains: Vec<ChainId>) {
        if chains.len() > self.abandoned.chains.len() {
            self.abandoned.chains.extend(chains);
            (self.abandoned.noticed, self.abandoned.first_unchecked) = (self.next_epoch(), Some(InodeId(0)));
        }
    }

    /// Call when a file gets these chunks.
    pub(super) fn note_if_abandoned(&mut self, inode: InodeId, chunks: &Layout) {
        if self.is_on_abandoned_chain(chunks) {
            self.abandoned.first_unchecked =
                Some(self.abandoned.first_unchecked.map_or(inode, |it| it.min(inode)));
        }
    }

    /// Goes through the inodes, and stays at the first that has data on an abandoned chain.
    pub(super) fn tick_abandoned_chains(&mut self) {
        let Some(first) = self.abandoned.first_unchecked else { return };
        let mut work = 0;
        let stop = self.tree.inodes.iter_from(first).find(|(_, file)| {
            let is_step_over = work >= CHECKED_PER_TICK;
            work += 1 + file.layout.runs().len();
            is_step_over || self.is_on_abandoned_chain(&file.layout)
        });
        self.abandoned.first_unchecked = stop.map(|(inode, _)| inode);
    }

    fn is_on_abandoned_chain(&self, chunks: &Layout) -> bool {
        let chains = &self.abandoned.chains;
        !chains.is_empty() && chunks.runs().iter().any(|run| run.is_on_any(chains))
    }

    /// Whether the file lacks bytes that no returning drive can bring back.
    pub(super) fn has_lost_bytes_for_good(&self, inode: InodeId) -> bool {
        let Ok(file) = self.tree.file(inode) else { return false };
        !file.record.lost().is_empty()
            || !self.abandoned.chains.is_empty()
                && self.is_on_abandoned_chain(&file.layout.slice(indexes(&(0..file.record.size))))
    }

    /// Searches one page of the namespace. Returns whether a file there has data on these chains, and where the next page
    /// begins.
    pub fn search_abandoned_chains(
        &mut self,
        chains: &[ChainId],
        from: Option<SearchCursor>,
    ) -> (bool, Option<SearchCursor>) {
        let Reply::FilesOnChains { paths, next } = self.tree.files_on_chains(chains.into(), from) else {
            unreachable!("a search has one kind of reply")
        };
        let is_found = !paths.is_empty();
        if is_found || next.is_none() {
            self.abandoned.has_files = is_found;
        }
        (is_found, next)
    }

    /// Takes in what a [check](crate::check) has found.
    pub(super) fn record_losses(&mut self, rows: Vec<(ChunkId, Option<LostChunk>)>) {
        for (chunk, lost) in rows {
            if self.tree.format_level.allows(Feature::RestoreRecords)
                && self.tree.lost_chunks.get(&chunk).copied() != lost
                && lost.is_none_or(|lost| self.tree.has_loss(chunk, lost))
            {
                self.change(Change::LostChunk { chunk, lost });
                if lost.is_some() {
                    self.abandoned.last_missing = self.next_epoch();
                }
            }
        }
        // A new leader would not notice that the stored date is older than these rows.
        self.store_date_of_losses();
    }

    /// Removes the rows whose chunks have all been found intact or are no longer used, as after a merge with a returning drive,
    /// a rewrite or a truncation.
    pub(super) fn forget_losses_of(&mut self, intact: &BTreeSet<ChunkId>) {
        let rows = BTreeMap::from_iter(intact.iter().filter_map(|&it| self.tree.row_of_missing(it)));
        for (first, end) in rows {
            let is_whole =
                |chunk| intact.contains(&chunk) || self.tree.published_length(chunk).unwrap_or(0) == 0;
            if (first.index..end).all(|index| is_whole(ChunkId { index, ..first })) {
                self.change(Change::LostChunk { chunk: first, lost: None });
            }
        }
    }
}
