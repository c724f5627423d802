//! The size and layout of files that are written.
//!
//! All writing happens within a [`WriteEpoch`]. An owner publishes by commits. Shared writers patch chunks
//! that meta has bound, and *reserve* a range before they write past the end. Reservations never overlap each
//! other, the end of the file or an append, so the size never ends inside a write: a reader sees all of a
//! write's bytes in a chunk, or none. A shared writer may also [lease holes](super::range_leases), and fill
//! them itself.
//!
//! Whatever may leave bytes where none belong taints the write epoch: a truncation, a failed append, a writer
//! that is lost. No new write epoch begins until a repair has fenced the chains and cleared those bytes. If a lost
//! block keeps it from clearing them, the file may have an owner who cannot grow it, and each later writer tries again.
//!
//! A shared writer asks for a reservation before its first write in place. Until one has got it, only appends can be in flight, and they
//! lie past the size. A lost writer then leaves just a dirty tail. That knowledge is not stored: a new leader assumes the worst.
//!
//! A frozen chunk is never patched. An owner replaces it with a copy, and so does a repair. A shared write epoch has no
//! frozen chunk from the end of the file on, and a shared writer that meets one elsewhere must become the owner.

use std::collections::BTreeSet;
use std::ops::Range;

use catena_types::sabotage::Bug;
use catena_types::{
    CHUNK_BYTES, ChainId, ClientId, Epoch, Feature, InodeId, Layout, MAX_FILE_BYTES, Moment, Place, Run,
};
use catena_wire::meta::{
    AfterCommit, Commit, Error, LeaseMode, MAX_RESERVE_BYTES, Reply, Reserved, Unsynced,
};

use super::grants::MAX_OWNED_RUNS;
use super::leases::Right;
use super::queues::Reason;
use super::{Attempt, AttemptError, Purpose, Volume};
use crate::tree::{Change, Taint, WriteEpoch};

/// A shared write that needs a chunk bound gets this many more if the chunks before it are bound, as the file
/// is likely to keep growing. A write among holes gets none: it may begin a slice, whose writer will lease
/// the next chunks.
const BIND_AHEAD: u64 = 3;
/// In one commit. Any further runs stay bound.
const MAX_EMPTIED_RUNS: usize = 1024;

/// The indexes of the chunks that hold these bytes.
pub fn indexes(bytes: &Range<u64>) -> Range<u64> {
    bytes.start / u64::from(CHUNK_BYTES)..bytes.end.div_ceil(CHUNK_BYTES.into())
}

impl Volume {
    pub(super) fn inherit_write_epochs(&mut self) {
        for (inode, client) in self.tree.writers.clone() {
            let WriteEpoch { epoch, owned, .. } = self.tree.write_epochs[&inode];
            let mode = if owned { LeaseMode::Owned(epoch) } else { LeaseMode::SharedWrite(epoch) };
            self.edit_hold(inode, client, |hold| hold.mode = mode);
            if !owned {
                self.shared.entry(inode).or_default();
            }
        }
        for (inode, write_epoch) in self.tree.write_epochs.clone() {
            // The last leader may have an append on its way.
            if write_epoch.sequenced {
                self.set_write_epoch(
                    inode,
                    WriteEpoch {
                        sequenced: false,
                        taint: write_epoch.taint.max(Taint::DirtyTail),
                        ..write_epoch
                    },
                );
                self.cleanup.request_sweep(inode);
            }
            // A write epoch that only the last leader's job kept open must end. Its generation now counts as
            // garbage, and must not be reused.
            self.end_write_epoch_if_over(inode);
        }
    }

    pub(super) fn add_taint(&mut self, inode: InodeId, taint: Taint) {
        self.cancel_placements(inode);
        if self.tree.taint(inode) < Taint::Suspect {
            self.jobs.unfenced.remove(&inode);
        }
        let write_epoch = self.tree.write_epochs.get(&inode).copied().unwrap_or_default();
        if write_epoch.taint < taint {
            self.set_write_epoch(inode, WriteEpoch { taint, ..write_epoch });
        }
    }

    /// For a writer whose writes may yet land.
    pub(super) fn suspect(&mut self, inode: InodeId) {
        let has_only_appends = self.appending_epoch(inode).is_some();
        self.add_taint(inode, if has_only_appends { Taint::DirtyTail } else { Taint::Suspect });
        self.cleanup.request_sweep(inode);
    }

    /// The file's write epoch, if no writer has been allowed anything but appends in it.
    pub(super) fn appending_epoch(&self, inode: InodeId) -> Option<Epoch> {
        let epoch = self.tree.write_epochs.get(&inode)?.epoch;
        (self.appending_epochs.get(&inode) == Some(&epoch)).then_some(epoch)
    }

    /// For a shared writer that may go on to patch any of the file's chunks without asking again.
    pub(super) fn expect_writes_in_place(&mut self, inode: InodeId) {
        if !Bug::OverwriterTakenForAppender.is_on() {
            self.appending_epochs.remove(&inode);
        }
    }

    /// Succeeds once no write that may still land can overtake a later call. The fence itself need not be in place,
    /// since nobody may use a chunk of a suspect file before it is. So this does not wait for the file's chains.
    ///
    /// `leaving` is a client that begins no more calls under its mode. Those in flight may be waiting for a chain.
    pub(super) fn await_fence(&mut self, inode: InodeId, leaving: Option<ClientId>) -> Attempt {
        if self.tree.taint(inode) < Taint::Suspect {
            return Ok(());
        }
        self.recall_unless(inode, Right::MODES, |_, client| leaving == Some(client))
    }

    /// For a `stat`. A failed write past the end takes effect after all if another that its client has in flight grows the file over it.
    pub(super) fn await_failed_extension(&mut self, inode: InodeId) -> Attempt {
        let mut holders = BTreeSet::new();
        let is_undecided = self.tree.taint(inode) == Taint::Suspect
            && self.tree.reservations_in(inode, 0..u64::MAX).any(|(_, holder)| !holders.insert(holder));
        if is_undecided { self.await_reservations(inode, 0..u64::MAX) } else { Ok(()) }
    }

    /// Begins a write epoch of ownership in a file that has no write epoch.
    pub(super) fn own(&mut self, inode: InodeId, client: ClientId, unsynced: Unsynced) -> Epoch {
        assert!(!self.tree.write_epochs.contains_key(&inode), "inode {inode} is owned while it is written");
        let epoch = self.next_epoch();
        self.set_write_epoch(inode, WriteEpoch { epoch, owned: true, ..WriteEpoch::default() });
        self.add_writer(inode, client);
        self.record_new_owner(inode, client, unsynced);
        epoch
    }

    /// Brings the file into a clean, shared write epoch. The caller must then keep it going, as a writer or
    /// by sequencing.
    pub(super) fn share(&mut self, inode: InodeId, purpose: Purpose) -> Attempt<Epoch> {
        self.recall(inode, &[Right::Cached, Right::Owned], None)?;
        // Appends patch the chunks from the end of the file on. The repair leaves no frozen chunk there.
        if self.tree.has_frozen_chunk(inode, self.tree.end_index(inode)..u64::MAX) {
            self.jobs.last_failure(inode)?;
            if self.tree.taint(inode) == Taint::Clean {
                self.check_quota_to_copy(inode, self.tree.inodes[&inode].record.size)?;
            }
            self.add_taint(inode, Taint::DirtyTail);
        }
        self.repair_for(inode, Taint::DirtyTail, purpose)?;
        self.shared.entry(inode).or_default();
        if let Some(write_epoch) = self.tree.write_epochs.get(&inode) {
            return Ok(write_epoch.epoch);
        }
        let epoch = self.next_epoch();
        self.set_write_epoch(inode, WriteEpoch { epoch, ..WriteEpoch::default() });
        if self.tree.format_level.allows(Feature::AnnouncedOverwrites) {
            self.appending_epochs.insert(inode, epoch);
        }
        Ok(epoch)
    }

    /// Succeeds once nobody reads or writes the file, except that `spared` may keep it cached.
    pub(super) fn quiesce(&mut self, inode: InodeId, spared: Option<ClientId>) -> Attempt {
        self.quiesce_sparing(inode, spared.as_slice())
    }

    /// As [`Self::quiesce`], for a repair or a snapshot, which change no byte of the file.
    pub(super) fn quiesce_to_repair(&mut self, inode: InodeId) -> Attempt {
        self.quiesce_sparing(inode, &self.expired_mappers(inode))
    }

    fn quiesce_sparing(&mut self, inode: InodeId, spared: &[ClientId]) -> Attempt {
        let drained = self.drain_backlog(inode);
        self.recall_modes(inode, spared).and(drained)?;
        self.stop_writers(inode, spared)?;
        self.decide_proposal(inode)
    }

    /// Succeeds once nobody has a lease mode, except that the `spared` may keep `Cached`.
    pub(super) fn recall_modes(&mut self, inode: InodeId, spared: &[ClientId]) -> Attempt {
        self.recall_unless(inode, Right::MODES, |right, client| {
            right == Right::Cached && spared.contains(&client)
        })
    }

    /// As [`Self::quiesce`], but appends may remain to be written afterwards.
    pub(super) fn stop_writers(&mut self, inode: InodeId, spared: &[ClientId]) -> Attempt {
        self.recall_modes(inode, spared)?;
        if self.jobs.is_busy(inode) {
            return Err(self.waiters.block_for(inode, Reason::Job));
        }
        self.stop_sequencing(inode);
        Ok(())
    }

    pub(super) fn stop_sequencing(&mut self, inode: InodeId) {
        if let Some(&write_epoch) =
            self.tree.write_epochs.get(&inode).filter(|write_epoch| write_epoch.sequenced)
        {
            self.set_write_epoch(inode, WriteEpoch { sequenced: false, ..write_epoch });
        }
        self.end_write_epoch_if_over(inode);
    }

    pub(super) fn add_writer(&mut self, inode: InodeId, client: ClientId) {
        self.change(Change::Writer { inode, client, present: true });
    }

    pub(super) fn remove_writer(&mut self, inode: InodeId, client: ClientId, mut abandoned: bool) {
        if !self.tree.writers.contains(&(inode, client)) {
            return;
        }
        self.record_writer_leaving(inode, client, abandoned);
        let reservations =
            self.tree.reservations_in(inode, 0..u64::MAX).filter(|(_, holder)| *holder == client);
        for start in reservations.map(|(bytes, _)| bytes.start).collect::<Vec<_>>() {
            self.change(Change::Reservation { inode, start, reservation: None });
            abandoned = true;
        }
        self.drop_range_leases(inode, client);
        self.change(Change::Writer { inode, client, present: false });
        self.forfeits.remove_writer(inode, client);
        if self.tree.writers_of(inode).next().is_none() {
            self.quota_ledger.set_grant(inode, 0);
            self.room.settle_owner(inode, 0);
        }
        if abandoned || self.tree.proposals.contains_key(&inode) {
            self.suspect(inode);
            self.waiters.wake(inode);
        }
        self.end_write_epoch_if_over(inode);
    }

    pub(super) fn end_write_epoch_if_over(&mut self, inode: InodeId) {
        let clean =
            self.tree.write_epochs.get(&inode).is_some_and(|write_epoch| write_epoch.taint == Taint::Clean);
        if clean && !self.tree.is_being_written(inode) && !self.jobs.is_busy(inode) {
            self.change(Change::WriteEpoch { inode, write_epoch: None });
        }
    }

    pub(super) fn commit(&mut self, client: ClientId, commit: &Commit) -> Result<(), Error> {
        let Commit { inode, epoch, size, modified, after: then, .. } = *commit;
        if self.leases.get(inode, client).is_none_or(|hold| hold.mode != LeaseMode::Owned(epoch)) {
            return Err(Error::Revoked);
        }
        // A proposal says that chunk 0 is durable, and this commit leaves that chunk out. The owner must have dropped its
        // writes and abandoned the file, with a release that is still on its way. The commit would lose the chunk.
        if self.tree.proposals.contains_key(&inode)
            && then != AfterCommit::Abandon
            && commit.bound.place(0).is_none()
        {
            return Err(Error::Revoked);
        }
        if size > MAX_FILE_BYTES {
            return Err(Error::FileTooLarge);
        }
        self.tree.check_may_add_runs(inode, &commit.bound)?;
        let runs = commit.bound.runs();
        if runs.iter().any(|run| run.generation != epoch.0)
            || commit.discarded.iter().any(|&(index, _)| index >= indexes(&(0..MAX_FILE_BYTES)).end)
        {
            return Err(Error::Invalid);
        }
        let (used_bytes, retained_bytes) = (self.tree.totals.used_bytes(), self.tree.totals.retained_bytes);
        self.keep_moved_for_backups(commit);
        match runs {
            // The common small file need not remember a wide stripe.
            [only] if then != AfterCommit::Keep => self.bind(inode, [only.narrowed()].into_iter().collect()),
            _ => self.bind(inode, commit.bound.clone()),
        }
        if then != AfterCommit::Abandon {
            self.drop_proposal(inode);
        }
        self.discard_losers(inode, epoch, &commit.discarded);
        self.record_gap(inode, commit.gaps_end.min(size));
        if !commit.has_only_appended {
            self.record_rewrite(inode, size);
            self.mark_as_overwritten(inode);
        }
        self.update(inode, |record| {
            record.size = record.size.max(size);
            record.modified = modified.unwrap_or(record.modified);
            record.changed = record.changed.max(modified.unwrap_or(record.changed));
        });
        let grown_bytes = self.tree.totals.used_bytes().saturating_sub(used_bytes);
        self.quota_ledger.reduce_grant(inode, grown_bytes);
        let spent_bytes = self.room.settle_owner(inode, grown_bytes);
        self.hold_idle_room(inode, spent_bytes);
        self.spend_preallocation(inode, self.tree.totals.retained_bytes.saturating_sub(retained_bytes));
        if matches!(then, AfterCommit::Release | AfterCommit::Cache) {
            self.unbind_emptied(inode, &commit.emptied);
        }
        match then {
            AfterCommit::Keep => self.record_unsynced(inode, Unsynced::Nothing),
            AfterCommit::Release | AfterCommit::Abandon => {
                self.take_mode(inode, client, then == AfterCommit::Abandon)
            }
            AfterCommit::Cache => {
                self.remove_writer(inode, client, false);
                self.edit_hold(inode, client, |hold| {
                    (hold.mode, hold.query, hold.owes_stores) = (LeaseMode::Cached, None, commit.owes_stores);
                    hold.mode_recalled &= !std::mem::take(&mut hold.may_stay_cached);
                });
            }
        }
        Ok(())
    }

    /// Turns empty chunks into holes, which do not count against the quota. Each hole may split a run, so the chunks
    /// stay if the layout is large.
    fn unbind_emptied(&mut self, inode: InodeId, emptied: &[(u64, u64)]) {
        for &(first, end) in emptied.iter().take(MAX_EMPTIED_RUNS) {
            let file = &self.tree.inodes[&inode];
            let (chunks, size) = (file.layout.slice(first..end), file.record.size);
            if file.layout.runs().len() >= MAX_OWNED_RUNS
                || self.tree.check_layout_fits(inode, &chunks).is_err()
            {
                return;
            } else if !chunks.is_empty() {
                let preallocated = self.quota_ledger.preallocated_to(inode);
                self.discard(inode, chunks);
                self.change(Change::Layout { inode, unbound: first..end, bound: Layout::default() });
                self.mark_as_sparse(inode);
                self.reduce_preallocation(inode, &(0..0), size, preallocated);
            }
        }
    }

    /// Discards the hedged copies that a writer sent and did not choose.
    pub(super) fn discard_losers(&mut self, inode: InodeId, epoch: Epoch, losers: &[(u64, ChainId)]) {
        for &(index, chain) in losers {
            let place = Place { generation: epoch.0, chain };
            if !self.tree.names_chunk(inode, index, place) {
                self.discard(inode, [Run::single(index, place)].into_iter().collect());
            }
        }
    }

    /// Publishes chunks, and discards those that they replace.
    pub(super) fn bind(&mut self, inode: InodeId, bound: Layout) {
        self.note_if_abandoned(inode, &bound);
        let layout = &self.tree.inodes[&inode].layout;
        // A chunk that is named again in its generation is not replaced. If it has moved, the writer discards the original.
        let replaced = |run: &Run| {
            let old = layout.slice(run.indexes.clone());
            old.runs().iter().filter(|old| old.generation != run.generation).cloned().collect::<Vec<_>>()
        };
        self.discard_replaced(inode, bound.runs().iter().flat_map(replaced).collect());
        if !bound.is_empty() {
            self.change(Change::Layout { inode, unbound: 0..0, bound });
        }
    }

    /// Discards the chunks that lie wholly past `size`.
    pub(super) fn truncate(&mut self, inode: InodeId, size: u64) {
        let unbound = indexes(&(0..size)).end..u64::MAX;
        let chunks = self.tree.inodes[&inode].layout.slice(unbound.clone());
        if !chunks.is_empty() {
            self.discard(inode, chunks);
            self.change(Change::Layout { inode, unbound, bound: Layout::default() });
        }
    }

    /// Prepares a quiesced file for a new size, which the caller then sets.
    pub(super) fn resize(&mut self, inode: InodeId, size: u64) -> Attempt {
        let old_size = self.tree.inodes[&inode].record.size;
        if size > old_size {
            return self
                .repair_for(inode, Taint::DirtyTail, Purpose::Growth)
                .map(|()| self.record_gap(inode, size));
        } else if size < old_size {
            self.check_quota_to_copy(inode, size)?;
        }
        if size == 0 {
            self.record_emptied(inode);
            self.forget_dropped_writes(inode);
            self.forget_lost_mappers(inode);
        }
        self.forget_refused_writes(inode, size..u64::MAX);
        if size < old_size || size == 0 {
            self.lapses.record_superseded(inode);
        }
        self.cut_followed_sizes(inode, size);
        self.truncate_gaps(inode, size);
        self.inspect_missing_chunks(inode);
        self.truncate(inode, size);
        if !self.tree.inodes[&inode].record.lost().is_empty() {
            self.update(inode, |record| {
                record.size = size;
                record.set_detail(record.is_restored(), record.lost());
            });
        }
        if size < old_size && self.tree.boundary(inode, size).is_some() {
            self.add_taint(inode, Taint::DirtyTail);
        }
        Ok(())
    }

    /// Prepares a shared write: binds its chunks, and reserves its range if it extends the file. Returns
    /// whether it does.
    pub(super) fn reserve(
        &mut self,
        client: ClientId,
        inode: InodeId,
        epoch: Epoch,
        bytes: Range<u64>,
        asked: Moment,
    ) -> Attempt<bool> {
        let size = self.tree.file(inode)?.record.size;
        if bytes.end > MAX_FILE_BYTES {
            return Err(Error::FileTooLarge.into());
        } else if bytes.is_empty() || bytes.end - bytes.start > MAX_RESERVE_BYTES {
            return Err(Error::Invalid.into());
        }
        self.contention.record_shared_use(inode, client, self.now.moment);
        let extends = bytes.end > size;
        self.check_shared_writer(client, inode, epoch)?;
        self.recall_ranges(inode, indexes(&bytes))?;
        // That may have taken an expired writer's range lease.
        self.check_shared_writer(client, inode, epoch)?;
        self.check_quota_to_grow(inode, &bytes)?;
        let is_overwrite =
            !extends && indexes(&bytes).all(|it| self.tree.inodes[&inode].layout.place(it).is_some());
        // A drive stores whole blocks, but for the file's last.
        let block = u64::from(catena_types::BLOCK_BYTES);
        let stored_bytes =
            bytes.end.next_multiple_of(block).min(size.max(bytes.end)) - bytes.start / block * block;
        self.check_room(inode, stored_bytes, is_overwrite, asked)?;
        if extends && bytes.start < size || self.tree.has_frozen_chunk(inode, indexes(&bytes)) {
            return Err(Error::NeedsOwnership.into());
        } else if extends && self.waiters.is_blocked(inode) {
            return Err(AttemptError::Queue(inode, Reason::Turn));
        } else if extends {
            self.drain_backlog(inode)?;
            self.await_reservations(inode, bytes.clone())?;
            // That may have taken an expired writer's reservation.
            self.check_shared_writer(client, inode, epoch)?;
        } else {
            self.admit_overwrite(inode, bytes.end)?;
        }
        let needed = indexes(&bytes);
        if self.tree.inodes[&inode].layout.slice(needed.clone()).chunk_count() < needed.end - needed.start {
            self.tree.check_layout_fits(inode, &Layout::default())?;
            let mut before = needed.start.saturating_sub(2)..needed.start;
            let layout = &self.tree.inodes[&inode].layout;
            let is_dense = !before.is_empty() && before.all(|index| layout.place(index).is_some());
            let ahead = if is_dense { BIND_AHEAD } else { 0 };
            let end = (needed.end + ahead).min(indexes(&(0..MAX_FILE_BYTES)).end);
            return Err(self.gather_holes(inode, needed.start..end));
        }
        if extends {
            self.change(Change::Reservation {
                inode,
                start: bytes.start,
                reservation: Some((bytes.end, client)),
            });
        }
        self.room.spend(stored_bytes);
        self.expect_writes_in_place(inode);
        Ok(extends)
    }

    pub(super) fn reserved(&self, inode: InodeId, bytes: &Range<u64>, extends: bool) -> Result<Reply, Error> {
        let file = self.tree.file(inode)?;
        let needed = indexes(bytes);
        let bound = file.layout.slice(needed.start..needed.end + BIND_AHEAD);
        Ok(Reply::Reserved(Reserved { bound, size: file.record.size, extends }))
    }

    pub(super) fn wrote(
        &mut self,
        client: ClientId,
        inode: InodeId,
        reserved: Option<Range<u64>>,
    ) -> Attempt {
        if let Some(Range { start, end }) = reserved {
            if self.tree.reservations.get(&(inode, start)) != Some(&(end, client)) {
                return Err(Error::Revoked.into());
            }
            self.change(Change::Reservation { inode, start, reservation: None });
            if start > self.tree.file(inode)?.record.size {
                self.record_gap(inode, start);
            }
            self.grow(inode, end);
            self.waiters.wake(inode);
        } else if self.tree.is_being_written(inode) && self.leases.owner(inode).is_none() {
            self.grow(inode, 0);
        }
        Ok(())
    }

    pub(super) fn grow(&mut self, inode: InodeId, size: u64) {
        let wall = self.now.wall;
        self.update(inode, |record| {
            (record.size, record.modified, record.changed) = (record.size.max(size), wall, wall)
        });
    }

    pub(super) fn check_shared_writer(
        &mut self,
        client: ClientId,
        inode: InodeId,
        epoch: Epoch,
    ) -> Result<(), Error> {
        let hold = self.leases.get(inode, client).copied().unwrap_or_default();
        if hold.mode != LeaseMode::SharedWrite(epoch) || hold.mode_recalled {
            return Err(Error::Recalled);
        }
        if self.tree.taint(inode) != Taint::Clean {
            // Its next grant waits for the repair.
            self.send_recall(inode, client, false, true);
            return Err(Error::Recalled);
        }
        Ok(())
    }

    pub(super) fn await_reservations(&mut self, inode: InodeId, bytes: Range<u64>) -> Attempt {
        loop {
            let holder = self.tree.reservations_in(inode, bytes.clone()).next().map(|(_, holder)| holder);
            match holder {
                None => return Ok(()),
                Some(holder) if self.take_mode_if_forfeited(inode, holder) => {}
                Some(_) => return Err(AttemptError::Wait(inode)),
            }
        }
    }

    pub(super) fn set_write_epoch(&mut self, inode: InodeId, write_epoch: WriteEpoch) {
        self.change(Change::WriteEpoch { inode, write_epoch: Some(write_epoch) });
    }
}
