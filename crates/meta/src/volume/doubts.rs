//! Opens a [doubt](crate::tree::Doubt) for each rollback of a chain, and closes it when it concerns no file any more.
//!
//! Safety does not wait for any of this. A client that meets a rolled back chain asks about its chunk, and gets no answer
//! until the volume has learnt of that rollback.
//!
//! While doubts are open, a *review* walks the files, a few in each tick. It recalls the cached leases on those in doubt, so
//! that all hosts see the same, and then closes the doubts for which it has found no file.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catena_types::sabotage::Bug;
use catena_types::{ChainId, ChainRollbacks, ChainVersion, ChunkId, Epoch, InodeId, Moment};
use catena_wire::meta::{DoubtQuery, Error, Unsynced, Verdict};
use catena_wire::storage::ChunkCopy;

use super::Volume;
use super::inspections::Inspections;
use super::leases::Right;
use crate::restore::STORAGE_LEASE_ENDS_AFTER;
use crate::tree::{AwaitedMerge, Cause, Change, Doubt};

/// The most inodes and chains that a review looks at in one tick, give or take one file's.
const REVIEW_STEP: usize = 10_000;
const REVIEW_PAUSE: Duration = Duration::from_secs(1);

/// What a leader keeps in memory about doubts.
#[derive(Debug, Default)]
pub struct DoubtState {
    /// The version of each chain at which the manager last listed its rollbacks, in this term.
    heard: BTreeMap<ChainId, ChainVersion>,
    review: Option<Review>,
    next_review: Moment,
    /// Until then a replica may not have heard of the latest rollback, and may serve old bytes with no question asked.
    announced_by: Option<Moment>,
    /// The cached leases that were granted before this epoch may cover such bytes.
    announced: Epoch,
    pub(super) inspections: Inspections,
}

#[derive(Debug)]
struct Review {
    /// The doubts for which no file has been found so far.
    unneeded: BTreeSet<(ChainId, ChainVersion)>,
    /// Every chain was current until this revision.
    current_until: u64,
    /// Removed files come last, so that a file which is removed during the review is not missed.
    is_past_live_files: bool,
    next: InodeId,
}

impl Volume {
    /// Whether the manager may know more than this leader about the rollbacks of a chain that has reached `version`.
    pub fn wants_rollbacks(&self, chain: ChainId, version: ChainVersion) -> bool {
        !self.tree.doubts.knows(chain, version)
            || !self.tree.doubts.on(chain).is_empty() && self.doubt_state.heard.get(&chain) < Some(&version)
    }

    /// Takes in what the manager has said. It is ignored until the volume has reached the cluster's format level.
    pub fn learn_rollbacks(&mut self, chains: Vec<ChainRollbacks>) {
        let noticed = self.next_epoch();
        for told in chains {
            let Some(doubts) = self.tree.doubts_after(&told, noticed) else { continue };
            let ChainRollbacks { chain, version, .. } = told;
            let stored = self.tree.doubts.chains.get(&chain);
            // An earlier leader may have learnt of the rollback only just now.
            if stored != Some(&doubts) || !self.doubt_state.heard.contains_key(&chain) {
                self.doubt_state.announced_by = Some(self.now.moment + STORAGE_LEASE_ENDS_AFTER);
            }
            if stored != Some(&doubts) {
                self.change(Change::Doubts { chain, doubts });
                (self.doubt_state.review, self.doubt_state.next_review) = (None, self.now.moment);
            }
            self.doubt_state.heard.insert(chain, version);
        }
        self.tick_doubts();
    }

    /// The reply must wait until every change so far is durable.
    pub fn judge(&self, query: DoubtQuery) -> Result<Verdict, Error> {
        let DoubtQuery { chain, version, chunk, is_exact } = query;
        let merge = self.tree.unsurveyed_merge(chain, version);
        match self.tree.verdict(chain, chunk) {
            _ if !self.tree.doubts.knows(chain, version) && !Bug::VerdictBeforeRollback.is_on() => {
                Err(Error::Busy)
            }
            _ if is_exact && self.tree.doubts.is_outdated(chain, version) => Ok(Verdict::Outdated),
            _ if merge.is_some_and(|it| it.covers(chunk)) => Err(Error::Busy),
            Verdict::ChainIsClear if merge.is_some() => Ok(Verdict::ChunkIsClear),
            // The rollback may have been undone.
            Verdict::InDoubt { .. } if self.wants_rollbacks(chain, version) => Err(Error::Busy),
            verdict => Ok(verdict),
        }
    }

    /// Takes in a survey of a chain that has reached `version`. `is_last` says that no copy is left to merge.
    pub fn end_merge_survey(
        &mut self,
        chain: ChainId,
        version: ChainVersion,
        changed: &[ChunkCopy],
        is_last: bool,
    ) {
        let Some(mut merge) = self.tree.awaited_merges.get(&chain).cloned() else { return };
        let (before, noticed) = (version.last_rollback().unwrap_or_default(), self.next_epoch());
        for change in self.tree.doubts_after_merge(chain, changed, before, noticed) {
            self.change(change);
            (self.doubt_state.review, self.doubt_state.next_review) = (None, self.now.moment);
        }
        merge.surveyed = merge.surveyed.max(version);
        self.change(Change::AwaitedMerge { chain, merge: (!is_last).then_some(merge) });
    }

    /// The chains that may yet merge changes into restored chunks.
    pub fn awaited_merges(&self) -> &BTreeMap<ChainId, AwaitedMerge> {
        &self.tree.awaited_merges
    }

    /// Lets the chunks that these inodes created be used as they are, in spite of the doubts up to `noticed`. A job that
    /// is still writing such a file may have lost writes, and must learn of that before it publishes the file.
    pub(super) fn accept(&mut self, inodes: Vec<InodeId>, noticed: Epoch, closes_doubts: bool) {
        let noticed = noticed.min(self.tree.doubts.last_noticed());
        let others = self.tree.write_epochs.keys().filter(|_| closes_doubts);
        let written = BTreeSet::from_iter(
            others.chain(&inodes).copied().filter(|&it| self.has_writer_in_doubt(it, noticed)),
        );
        for &inode in &written {
            self.record_dropped(inode, Unsynced::Writes);
            self.tell_holders_of_loss(inode);
        }
        for inode in inodes.into_iter().chain(written) {
            let mut history = self.tree.write_histories.get(&inode).cloned().unwrap_or_default();
            if history.accepted >= noticed || self.tree.layouts_using(inode).next().is_none() {
                continue;
            }
            history.accepted = noticed;
            history.changed_since_backup.retain(|_| noticed < self.tree.doubts.last_noticed());
            self.change(Change::WriteHistory { inode, history: Some(history) });
            // The chain may have lost a fence or a trim too.
            self.set_needs_fence(inode, true);
        }
        self.close_doubts(|_, doubt| closes_doubts && doubt.noticed <= noticed);
    }

    pub(super) fn tick_doubts(&mut self) {
        if self.doubt_state.announced_by.take_if(|by| *by <= self.now.moment).is_some() {
            self.doubt_state.announced = self.next_epoch();
            (self.doubt_state.review, self.doubt_state.next_review) = (None, self.now.moment);
        }
        if self.tree.doubts.count() == 0 || self.now.moment < self.doubt_state.next_review {
            return;
        }
        let mut review = self.doubt_state.review.take().unwrap_or_else(|| self.begin_review());
        let mut work = 0;
        while work < REVIEW_STEP {
            let next = match review.is_past_live_files {
                false => self.tree.inodes.iter_from(review.next).next().map(|(inode, _)| inode),
                true => self.next_removed_creator(review.next),
            };
            if let Some(inode) = next {
                work += 1 + self.review_chunks_of(inode, &mut review);
                review.next = InodeId(inode.0 + 1);
            } else if !std::mem::replace(&mut review.is_past_live_files, true) {
                review.next = InodeId(0);
            } else {
                self.doubt_state.next_review = self.now.moment + REVIEW_PAUSE;
                let is_announced = self.doubt_state.announced_by.is_none();
                return self.close_doubts(|chain, doubt| {
                    is_announced && review.unneeded.contains(&(chain, doubt.before))
                });
            }
        }
        self.doubt_state.review = Some(review);
    }

    fn begin_review(&self) -> Review {
        let current_until = self.tree.doubts.open().filter_map(|(_, doubt)| match doubt.cause {
            Cause::Rollback { current_until } | Cause::UndoneRollback { current_until } => {
                Some(current_until)
            }
            Cause::Restore => None,
        });
        Review {
            unneeded: self.tree.doubts.open().map(|(chain, doubt)| (chain, doubt.before)).collect(),
            current_until: current_until.min().unwrap_or(u64::MAX),
            is_past_live_files: false,
            next: InodeId(0),
        }
    }

    /// The first inode from `first` on whose chunks a snapshot or a restored file may name. It may also be live.
    fn next_removed_creator(&self, first: InodeId) -> Option<InodeId> {
        let preserved = self.tree.snapshots.versions.range((first, 0)..).next().map(|(key, _)| key.0);
        preserved.into_iter().chain(self.tree.next_origin(first)).min()
    }

    /// Looks at the chunks that the inode created. Returns how many chains it has looked up.
    fn review_chunks_of(&mut self, inode: InodeId, review: &mut Review) -> usize {
        let (tree, any) = (&self.tree, ChunkId { inode, generation: u64::MAX - 1, index: 0 });
        let history = tree.write_histories.get(&inode);
        if history.is_none() && tree.written_until(any, Epoch(u64::MAX)) <= review.current_until {
            return 0;
        }
        // A rollback treats all chunks of a generation alike, and a writer may have unpublished chunks on any chain.
        let runs = tree.layouts_using(inode).flat_map(|layout| layout.runs());
        let published = runs.flat_map(|run| run.chains().map(|chain| (chain, run.generation, u64::MAX)));
        let open = tree.write_epochs.get(&inode).filter(|_| {
            tree.is_being_written(inode) || tree.proposals.contains_key(&inode) || self.jobs.is_busy(inode)
        });
        let unpublished = open
            .into_iter()
            .flat_map(|it| tree.doubts.chains.keys().map(|&chain| (chain, it.epoch.0, u64::MAX)));
        let changed = history.into_iter().flat_map(|it| &it.changed_since_backup).flat_map(|&(_, index)| {
            let places = tree.layouts_using(inode).filter_map(move |layout| layout.place(index));
            places.map(move |place| (place.chain, place.generation, index))
        });
        let (mut work, mut is_in_doubt) = (0, false);
        for (chain, generation, index) in published.chain(unpublished).chain(changed) {
            let chunk = ChunkId { inode, generation, index };
            for doubt in tree.doubts.on(chain).iter().filter(|doubt| tree.is_concerned(chunk, doubt)) {
                is_in_doubt = true;
                if !matches!(doubt.cause, Cause::UndoneRollback { .. }) {
                    review.unneeded.remove(&(chain, doubt.before));
                }
            }
            work += 1;
        }
        if is_in_doubt {
            self.recall_older_caches(inode);
        }
        work
    }

    fn recall_older_caches(&mut self, creator: InodeId) {
        let noticed = self.tree.doubts.last_noticed().max(self.doubt_state.announced);
        for file in Vec::from_iter(self.tree.files_using(creator).map(|(file, _)| file)) {
            for client in Vec::from_iter(self.leases.holders_of(file, Right::Cached)) {
                if self.leases.get(file, client).is_some_and(|hold| hold.mode_granted.0 < noticed.0) {
                    self.send_recall(file, client, false, true);
                }
            }
        }
    }

    fn close_doubts(&mut self, is_closed: impl Fn(ChainId, &Doubt) -> bool) {
        let closed = self.tree.doubts.open().filter(|(chain, doubt)| is_closed(*chain, doubt));
        for chain in BTreeSet::from_iter(closed.map(|(chain, _)| chain)) {
            let mut doubts = self.tree.doubts.chains[&chain].clone();
            doubts.open.retain(|doubt| !is_closed(chain, doubt));
            self.change(Change::Doubts { chain, doubts });
        }
        if self.tree.doubts.count() == 0 && self.tree.lost_chunks.is_empty() {
            self.doubt_state.inspections = Inspections::default();
        }
    }
}
