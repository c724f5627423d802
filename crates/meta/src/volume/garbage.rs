//! Deciding which inodes and chunks are no longer needed.
//!
//! A chunk is garbage once no layout, live or preserved for a snapshot, refers to it and no writer can still
//! publish its generation. Neither can be undone, so a decision to delete stays right however late it is
//! carried out, and by whichever leader of the same era.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use catena_types::sabotage::Bug;
use catena_types::{ChainId, ChunkId, ClientId, Era, Feature, InodeId, Layout, Moment, Place, Run};
use catena_wire::meta::{Commit, RenameMode};

use super::Volume;
use crate::tree::{Change, Displaced, Garbage, Taint, Tree};

/// A job that renames each save from one name would otherwise add a row for every save.
const MAX_FOLLOWED_NAMES: usize = 64;
/// How long an unlinked inode outlives its last hold, so that an `open` that raced its removal finds it.
pub const ORPHAN_GRACE: Duration = Duration::from_secs(1);
const REMINDER_INTERVAL: Duration = Duration::from_secs(5);
const MAX_REMOVED_PER_TICK: usize = 4096;
/// Trims that no call has asked for start only while fewer repairs than this are running.
const MAX_UNASKED_TRIMS: usize = 32;
/// A garbage record is large if it has more chunks than this for each chain of the cluster.
const MAX_LISTED_PER_CHAIN: u64 = 4;

/// A position among the chunks that wait to be deleted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct GarbageCursor {
    number: u64,
    index: u64,
}

/// One page of the chunks that wait to be deleted.
#[derive(Debug, Default)]
pub struct GarbagePage {
    /// The chunks in the order of their garbage records, each with its record's number.
    pub chunks: Vec<(u64, ChainId, ChunkId)>,
    /// A record that has too many chunks to list, and its number. A layout is only what a client says it has
    /// written, so it is the chains that are asked which of those chunks exist.
    pub large: Option<(u64, Garbage)>,
    /// `None` at the end.
    pub next: Option<GarbageCursor>,
}

/// The inodes that garbage collection has yet to look at. None of this is stored.
#[derive(Debug)]
pub struct Cleanup {
    /// Unlinked inodes, each with the time at which its last hold ended.
    unused: VecDeque<(Moment, InodeId)>,
    /// When the holders of unlinked inodes were last reminded to release them.
    reminded: Moment,
    /// Files whose writers may have left chunks that no layout refers to.
    needs_sweep: BTreeSet<InodeId>,
    /// The most chunks in a garbage record that is not large.
    max_listed: u64,
    /// Where the pass of [`Volume::trim_dirty_tails`] goes on.
    next_to_trim: Option<InodeId>,
    /// The files whose read leases it is recalling.
    about_to_trim: BTreeSet<InodeId>,
    /// Where the review of [`Tree::lost_chunks`] goes on.
    next_lost_chunk: ChunkId,
}

impl Cleanup {
    /// Queues every unlinked inode. One that turns out to be held is skipped when its time comes.
    pub fn new(tree: &Tree, now: Moment) -> Self {
        let unused = tree.orphans.iter().map(|&inode| (now, inode)).collect();
        Self {
            unused,
            reminded: now,
            needs_sweep: BTreeSet::new(),
            max_listed: u64::MAX,
            next_to_trim: None,
            about_to_trim: BTreeSet::new(),
            next_lost_chunk: ChunkId::default(),
        }
    }

    pub fn request_sweep(&mut self, inode: InodeId) {
        self.needs_sweep.insert(inode);
    }
}

impl Volume {
    /// Records how many chains the cluster has. Until then no garbage record counts as large.
    pub fn record_chain_count(&mut self, chains: u32) {
        self.cleanup.max_listed = MAX_LISTED_PER_CHAIN * u64::from(chains);
    }

    /// Lists up to `limit` chunks that wait to be deleted. They may be deleted once a [`Self::barrier`] has
    /// passed.
    pub fn garbage(&self, from: GarbageCursor, limit: usize) -> GarbagePage {
        let mut page = GarbagePage::default();
        for (&number, garbage) in self.tree.garbage.range(from.number..) {
            if garbage.chunks.chunk_count() > self.cleanup.max_listed {
                page.large = Some((number, garbage.clone()));
                return GarbagePage { next: Some(GarbageCursor { number: number + 1, index: 0 }), ..page };
            }
            let first = if number == from.number { from.index } else { 0 };
            for (index, place) in garbage.chunks.slice(first..u64::MAX).places() {
                if page.chunks.len() == limit {
                    return GarbagePage { next: Some(GarbageCursor { number, index }), ..page };
                }
                page.chunks.push((number, place.chain, place.chunk(garbage.inode, index)));
            }
        }
        page
    }

    /// Removes chunks that have been deleted from the garbage records. `deleted` must be sorted.
    pub fn collected(&mut self, deleted: &[(u64, ChainId, ChunkId)]) {
        for deleted in deleted.chunk_by(|one, next| one.0 == next.0) {
            let number = deleted[0].0;
            let Some(mut garbage) = self.tree.garbage.get(&number).cloned() else { continue };
            garbage.chunks.unbind_all(deleted.iter().map(|(_, _, it)| it.index..it.index + 1).collect());
            self.change(Change::Garbage { number, garbage: (!garbage.chunks.is_empty()).then_some(garbage) });
        }
    }

    /// Removes a large garbage record, none of whose chunks is left on any chain.
    pub fn collected_large(&mut self, number: u64) {
        self.change(Change::Garbage { number, garbage: None });
    }

    /// Whether a chunk that was found on a chain may be deleted, once a [`Self::barrier`] has passed.
    pub fn is_garbage(&self, chain: ChainId, chunk: ChunkId) -> bool {
        let ChunkId { inode, generation, index } = chunk;
        // Higher inodes may be a later leader's. Lower inodes are from before an unfinished restore, and the
        // operator may still want their chunks.
        let known =
            [self.tree.spared_below, self.tree.next_number].map(|number| self.settings.volume.inode(number));
        if !(known[0]..known[1]).contains(&inode) || self.tree.is_kept_for_backups(chunk) {
            return false;
        }
        let place = Place { generation, chain };
        if chunk.is_fence() {
            // A fence outlives its file for as long as it keeps a lost writer's patch from a frozen chunk.
            return self.tree.layouts_using(inode).next().is_none();
        } else if self.tree.inode(inode).is_err() {
            return generation <= self.serial && !self.tree.is_named(inode, index, place);
        }
        let open =
            self.tree.write_epochs.get(&inode).is_some_and(|write_epoch| write_epoch.epoch.0 == generation)
                && (self.tree.is_being_written(inode) || self.jobs.is_busy(inode))
                && !Bug::UnpublishedSwept.is_on();
        generation <= self.serial
            && !open
            && self.jobs.generation_of_copy(inode) != Some(generation)
            && !self.tree.names_chunk(inode, index, place)
            && !self.tree.is_named(inode, index, place)
    }

    /// Takes the files that need a sweep. A file that is still being written stays queued.
    pub fn take_files_to_sweep(&mut self) -> BTreeSet<InodeId> {
        let needs_sweep = std::mem::take(&mut self.cleanup.needs_sweep).into_iter();
        let quiet;
        (self.cleanup.needs_sweep, quiet) = needs_sweep.partition(|&inode| self.tree.is_being_written(inode));
        quiet
    }

    /// Begins a pass over all files, unless one is under way, that frees the bytes which truncations have left in their last
    /// chunks. Those count against no quota, and otherwise stay until the file's next write.
    pub fn trim_dirty_tails(&mut self) {
        self.cleanup.next_to_trim.get_or_insert(InodeId(0));
    }

    pub(super) fn tick_trims(&mut self) {
        if let Some(first) = self.cleanup.next_to_trim {
            let room =
                MAX_UNASKED_TRIMS.saturating_sub(self.jobs.repair_count() + self.cleanup.about_to_trim.len());
            let files = self.tree.write_epochs.range(first..).map(|(&inode, _)| inode);
            let mut next = Vec::from_iter(files.filter(|&it| self.has_idle_dirty_tail(it)).take(room + 1));
            self.cleanup.next_to_trim = if next.len() > room { next.pop() } else { None };
            self.cleanup.about_to_trim.extend(next);
        }
        self.cleanup.about_to_trim.iter().for_each(|&inode| self.waiters.wake(inode));
    }

    /// Goes ahead of the calls that wait on the file, or its readers could take it back for ever.
    pub(super) fn attempt_trim(&mut self, inode: InodeId) {
        if self.cleanup.about_to_trim.remove(&inode) && self.has_idle_dirty_tail(inode) {
            match self.quiesce_to_repair(inode) {
                Ok(()) => _ = self.repair(inode, Taint::DirtyTail),
                Err(_) => _ = self.cleanup.about_to_trim.insert(inode),
            }
        }
    }

    fn has_idle_dirty_tail(&self, inode: InodeId) -> bool {
        self.tree.taint(inode) == Taint::DirtyTail
            && !self.tree.is_being_written(inode)
            && !self.jobs.is_busy(inode)
            && !self.tree.appending.contains_key(&inode)
    }

    /// For chunks that the live file never named, or is about to let go of in the same attempt.
    pub(super) fn discard(&mut self, inode: InodeId, chunks: Layout) {
        let oldest = chunks.runs().iter().map(|run| run.generation).min();
        if oldest.is_some_and(|oldest| oldest < self.tree.frozen_below(inode)) {
            self.discard_frozen(inode, &chunks);
        } else {
            self.add_garbage(inode, chunks);
        }
    }

    /// From now on, a backup may name any chunk that exists.
    pub(super) fn keep_for_backup(&mut self, is_complete: bool) {
        if self.tree.format_level.allows(Feature::ChunksKeptForBackups) {
            self.change(Change::Backups(self.tree.backups.raised(self.serial + 1, is_complete)));
        }
    }

    /// For chunks that the live file is about to replace with others.
    pub(super) fn discard_replaced(&mut self, inode: InodeId, chunks: Layout) {
        self.record_replaced(inode, &chunks);
        self.discard(inode, chunks);
    }

    /// For a commit that is about to replace chunks of its own generation, which have left full chains.
    pub(super) fn keep_moved_for_backups(&mut self, commit: &Commit) {
        for &(index, chain) in &commit.discarded {
            let original = Place { generation: commit.epoch.0, chain };
            if self.tree.names_chunk(commit.inode, index, original)
                && commit.bound.place(index).is_some_and(|copy| copy != original)
            {
                self.record_replaced(commit.inode, &[Run::single(index, original)].into_iter().collect());
            }
        }
    }

    /// For a file that is about to lose this name to another.
    pub(super) fn keep_displaced(&mut self, inode: InodeId, (directory, name): (InodeId, &[u8])) {
        if !self.tree.format_level.allows(Feature::RestoreRecords) {
            return;
        }
        self.record_replaced(inode, &self.tree.inodes[&inode].layout.clone());
        self.tree.keeping_of_later_chunk(inode).into_iter().for_each(|change| self.change(change));
        // The chunks that its writes replaced earlier must outlive it too.
        for origin in self.tree.origins(inode).0.into_iter().map(|it| it.inode).chain([inode]) {
            let mut rows = self.tree.replaced.range(ChunkId { inode: origin, ..ChunkId::default() }..);
            if rows.next().is_some_and(|(first, _)| first.inode == origin) {
                let file = Displaced { origin, directory, name: name.into() };
                self.change(Change::Displaced { file, after_backups: Some(self.tree.backups.completed) });
            }
        }
    }

    /// For a rename: what is kept for the sake of each file's old name is now kept for its new one too. Another save may take the old.
    pub(super) fn follow_displaced(&mut self, from: (InodeId, &[u8]), to: (InodeId, &[u8]), how: RenameMode) {
        let moves =
            [(from, to), (to, from)].into_iter().take(if how == RenameMode::Exchange { 2 } else { 1 });
        let rows =
            moves.flat_map(|(old, new)| self.tree.displaced_at(old).into_iter().map(move |it| (it, new)));
        for ((origin, after), (directory, name)) in Vec::from_iter(rows) {
            let file = Displaced { origin, directory, name: name.into() };
            let is_needed = match self.tree.displaced.get(&file) {
                Some(&known) => known < after,
                None => self.tree.names_keeping(origin).nth(MAX_FOLLOWED_NAMES).is_none(),
            };
            if is_needed {
                self.change(Change::Displaced { file, after_backups: Some(after) });
            }
        }
    }

    fn record_replaced(&mut self, inode: InodeId, chunks: &Layout) {
        for run in chunks.runs() {
            let origin = self.tree.origins(inode).inode(inode, run.generation);
            let changes = self.tree.replacement(origin, run.generation, run.indexes.clone());
            changes.into_iter().for_each(|change| self.change(change));
        }
    }

    pub(super) fn tick_lost_chunks(&mut self) {
        let changes = self.tree.review_lost_chunks(&mut self.cleanup.next_lost_chunk);
        changes.into_iter().for_each(|change| self.change(change));
    }

    /// For chunks that `inode` created, and that no layout names or ever will. Those that a backup may name are left to
    /// the sweep. During a restore, that is every chunk of an earlier era.
    pub(super) fn add_garbage(&mut self, inode: InodeId, mut chunks: Layout) {
        let spared_below = Era::of_number(self.tree.spared_below).first_epoch().0;
        let mut spared = Vec::new();
        for run in chunks.runs() {
            if run.generation < spared_below {
                spared.push(run.indexes.clone());
                continue;
            }
            for (first, row) in self.tree.replaced_in(inode, run.generation, run.indexes.clone()) {
                spared.push(first.index.max(run.indexes.start)..row.end.min(run.indexes.end));
            }
        }
        chunks.unbind_all(spared);
        if !chunks.is_empty() {
            let number = self.next_number();
            self.change(Change::Garbage { number, garbage: Some(Garbage { inode, chunks }) });
        }
    }

    /// An inode has lost its last link. An expired session keeps its hold, since it may have the file open, and is told when it returns.
    pub(super) fn orphaned(&mut self, inode: InodeId) {
        self.quota_ledger.last_unlink = self.now.moment;
        for client in self.leases.holders(inode).collect::<Vec<_>>() {
            if self.tree.is_expired(client) && self.tree.file(inode).is_err() {
                self.evict(inode, client);
            } else if self.tree.is_expired(client) {
                // A removal counts as a use of the file. Otherwise a dead host's unsynced chunks would stay for an hour.
                if self.tree.writers.contains(&(inode, client))
                    && self.may_have_unsynced_writes(inode, client)
                {
                    self.take_mode(inode, client, true);
                }
            } else {
                self.tell_unlinked(inode, client);
            }
        }
        self.queue_if_unused(inode);
    }

    pub(super) fn queue_if_unused(&mut self, inode: InodeId) {
        if self.is_unused(inode) {
            self.cleanup.unused.push_back((self.now.moment, inode));
        }
    }

    /// Reminds the holders of unlinked inodes to release them. A client may not know of its hold, if the
    /// reply that made the hold was lost or overtaken. One that has yet to acknowledge some notice is reminded later.
    pub(super) fn remind_of_orphans(&mut self) {
        if self.now.moment - self.cleanup.reminded < REMINDER_INTERVAL {
            return;
        }
        self.cleanup.reminded = self.now.moment;
        let holds = |&inode: &InodeId| self.leases.holders(inode).map(move |client| (inode, client));
        let is_listening = |&(_, client): &(InodeId, ClientId)| {
            !self.tree.is_expired(client)
                && self.sessions.get(&client).is_some_and(|it| it.notices.is_empty())
        };
        for (inode, client) in Vec::from_iter(self.tree.orphans.iter().flat_map(holds).filter(is_listening)) {
            self.tell_unlinked(inode, client);
        }
    }

    /// Removes the unlinked inodes that nobody has held for a while.
    pub(super) fn remove_unused_inodes(&mut self) {
        // A session that has not come back may have any of them open.
        if self.sessions.is_any_unreclaimed() {
            return;
        }
        let now = self.now.moment;
        for _ in 0..MAX_REMOVED_PER_TICK {
            let Some((_, inode)) =
                self.cleanup.unused.pop_front_if(|(since, _)| now - *since >= ORPHAN_GRACE)
            else {
                break;
            };
            if self.jobs.is_busy(inode) || self.backlogs.is_pending(inode) {
                self.queue_if_unused(inode);
            } else if self.is_unused(inode) {
                self.remove_inode(inode);
            }
        }
    }

    /// The client's session has made its claims, or has ended. The unlinked files that were kept in case it had them
    /// open can go, unless another such session is left.
    pub(super) fn forget_unknown_holds(&mut self, client: ClientId) {
        if self.sessions.with_unknown_holds.remove(&client) && self.sessions.with_unknown_holds.is_empty() {
            self.tree.orphans.clone().into_iter().for_each(|inode| self.queue_if_unused(inode));
        }
    }

    fn is_unused(&self, inode: InodeId) -> bool {
        self.tree.orphans.contains(&inode)
            && self.leases.holders(inode).next().is_none()
            && (self.sessions.with_unknown_holds.is_empty() || !self.may_be_held_unknown(inode))
    }

    /// Whether a session whose holds are unknown may have the inode open. It has had nothing from this leader.
    pub(super) fn may_be_held_unknown(&self, inode: InodeId) -> bool {
        inode < self.first_own_inode
    }

    fn remove_inode(&mut self, inode: InodeId) {
        self.room.once_preallocated.remove(&inode);
        self.discard(inode, self.tree.inodes[&inode].layout.clone());
        for name in self.tree.xattrs_of(inode).map(|(name, _)| name.clone()).collect::<Vec<_>>() {
            self.change(Change::Xattr { inode, name, value: None });
        }
        if self.tree.write_epochs.contains_key(&inode) {
            self.change(Change::WriteEpoch { inode, write_epoch: None });
        }
        if let Some(proposal) = self.drop_proposal(inode) {
            self.discard(inode, proposal.layout());
        }
        self.clear_appending(inode);
        self.set_locks(inode, Vec::new());
        self.set_mapping_state(inode, None);
        self.truncate_gaps(inode, 0);
        self.forget_dropped_writes(inode);
        self.forget_loss_extent(inode);
        self.forget_mappers(inode);
        if self.tree.snapshots.frozen_below.contains_key(&inode) {
            self.change(Change::FrozenBelow { inode, below: None });
        }
        self.change(Change::Inode { inode, record: None });
        self.forget_unused_origins(inode);
    }
}
