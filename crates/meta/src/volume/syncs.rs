//! A sync, a rename or a link covers every client's writes to the file that have returned, or it fails.
//!
//! Writes that are not durable are with an owner, under a range lease, or in the file's backlog. The call waits for
//! each of these. If their writer is lost or abandons them instead, the file has *dropped writes* until a sync has
//! reported that, or the file is emptied or [rewritten](super::rewrites). Every other descriptor that is open at that report makes one report too.
//!
//! An *appender* is a client with a descriptor that appends to the file. While there is one, no write that has returned
//! is only on another client, so the death of one of a log's writers leaves nothing to report to the others. The same holds
//! while any client has the file open for writing, except for the writes under range leases, which checkpoints need.
//!
//! An owner says what it may leave [`Unsynced`] in a `ResumeWriting`. Each commit takes that back. So an owner leaves no
//! error if it dies with no write that has returned and is not durable.
//!
//! With [`Feature::StoredSyncStates`] all this is in the tree. Without, it is only in the leader's memory: a new leader
//! knows of no dropped writes, and counts every owner as having unsynced writes.

use std::ops::Range;

use catena_types::{ClientId, Epoch, Feature, InodeId};
use catena_wire::meta::{Claim, Error, LeaseMode, Serial, Unsynced};

use super::access::is_guest;
use super::leases::Right;
use super::rewrites::ANYWHERE;
use super::waiters::Waiter;
use super::{Attempt, Volume};
use crate::tree::{Change, SyncState};

impl SyncState {
    /// The loss that a descriptor's sync must report, if the descriptor knows of those up to `known_loss`.
    pub(super) fn loss_to_report(&self, known_loss: Serial) -> Option<Serial> {
        self.dropped.or((self.reported > known_loss).then_some(self.reported))
    }
}

impl Volume {
    /// Succeeds once the writes that had returned on other clients when the call arrived are durable or dropped.
    pub(super) fn sync(&mut self, waiter: &Waiter, inode: InodeId) -> Attempt<SyncState> {
        if self.tree.file(inode).is_err() {
            return Ok(SyncState::default());
        }
        let owner = self.leases.owner(inode);
        if owner != Some(waiter.client) {
            // An ownership that began after the call arrived has none of those writes.
            let is_older = || self.tree.write_epochs[&inode].epoch.0 <= waiter.arrived.0;
            if owner.is_some_and(|owner| is_older() && self.may_have_unsynced_writes(inode, owner)) {
                self.recall(inode, &[Right::Owned], None)?;
            }
            self.decide_proposal(inode)?;
        }
        self.flush_ranges(inode, waiter.arrived, Some(waiter.client))
            .and(self.await_appends(inode, waiter.arrived))?;
        Ok(self.sync_state(inode))
    }

    /// Returns the loss that the descriptor must report. A `close` clears no error, so a log's lost tail would fail every later one.
    pub(super) fn sync_for_descriptor(
        &mut self,
        waiter: &Waiter,
        inode: InodeId,
        known_loss: Serial,
        is_for_close: bool,
        is_writing: bool,
        has_written: bool,
    ) -> Attempt<Option<Serial>> {
        // A client may own the file only to read its pages.
        let is_shared_writer =
            self.tree.writers.contains(&(inode, waiter.client)) && self.leases.owner(inode).is_none();
        let asks_mappers = !is_for_close && !is_writing && !is_shared_writer;
        if asks_mappers {
            self.collect_stores(inode, Some(waiter.client))?;
        } else if has_written {
            self.report_overtaken_stores(inode, waiter.client)?;
        }
        let mut state = self.sync(waiter, inode)?;
        state.dropped.take_if(|_| is_for_close && self.unreported_loss(inode) == Unsynced::Appends);
        if state.dropped.is_none() && asks_mappers && self.has_lost_loader(inode) {
            return Ok(Some(self.next_serial()));
        }
        Ok(state.loss_to_report(known_loss))
    }

    /// For a rename or a link, by which programs publish a finished file. Call it after the call's other recalls, whose
    /// leases are then withheld for as long as this waits.
    pub(super) fn sync_to_publish(&mut self, waiter: &Waiter, inode: InodeId) -> Attempt {
        self.collect_stores(inode, None)?;
        if self.sync(waiter, inode)?.dropped.is_some() || self.ends_short(inode) {
            self.make_unreadable(inode)?;
            return Err(Error::DroppedWrites.into());
        } else if self.forget_lost_mappers(inode) {
            return Err(Error::DroppedWrites.into());
        }
        self.check_intact(waiter, inode)
    }

    /// A client becomes an appender only once no write depends on another client.
    pub(super) fn set_appender(&mut self, waiter: &Waiter, inode: InodeId, is_appender: bool) -> Attempt {
        let Waiter { client, sequence, .. } = *waiter;
        let is_late = self.leases.get(inode, client).is_some_and(|hold| hold.appender_call > sequence);
        if is_late
            || self.tree.file(inode).is_err()
            || !is_appender && self.leases.get(inode, client).is_none()
        {
            return Ok(());
        }
        if is_appender {
            if self.leases.owner(inode).is_some_and(|owner| owner != client) {
                self.recall(inode, &[Right::Owned], None)?;
            }
            let recalled = self.recall_ranges_of_others(inode, client);
            recalled.and(self.sync(waiter, inode))?;
            self.end_early_appends_of_others(inode, client)?;
        }
        self.edit_hold(inode, client, |hold| {
            (hold.is_appender, hold.appender_call) = (is_appender, sequence)
        });
        Ok(())
    }

    /// For a client that has opened the file for writing, or closed it. An `open` waits for the writes that would be lost
    /// with another client.
    pub(super) fn set_writer(
        &mut self,
        client: ClientId,
        inode: InodeId,
        is_writer: bool,
        report: u64,
    ) -> Attempt {
        self.record_writer(client, inode, is_writer, report);
        if !self.leases.get(inode, client).is_some_and(|hold| hold.is_writer) {
            return Ok(());
        }
        if self.leases.owner(inode).is_some_and(|it| it != client && self.may_have_unsynced_writes(inode, it))
        {
            self.recall(inode, &[Right::Owned], None)?;
        }
        self.end_early_appends_of_others(inode, client)
    }

    /// A guest cannot be a writer.
    pub(super) fn record_writer(&mut self, client: ClientId, inode: InodeId, is_writer: bool, report: u64) {
        if !is_guest(client) && self.leases.get(inode, client).is_some_and(|hold| hold.writer_report < report)
        {
            self.edit_hold(inode, client, |hold| (hold.is_writer, hold.writer_report) = (is_writer, report));
        }
    }

    /// The owner may have been allowed to buffer while this client had expired, or before a new leader knew of it. A guest
    /// cannot be an appender.
    pub(super) fn reclaim_descriptors(&mut self, client: ClientId, claim: Claim) {
        let (inode, is_appender) = (claim.inode, claim.is_appender && !is_guest(client));
        self.edit_hold(inode, client, |hold| {
            hold.is_appender = is_appender;
            // Without a report, that was a predecessor's.
            hold.is_writer &= hold.writer_report > 0;
        });
        self.record_writer(client, inode, true, claim.writer_report);
        self.record_long_write(client, inode, claim.long_write_report);
        if claim.has_dropped_stores && !is_guest(client) {
            self.record_dropped_stores(inode);
        }
        if let Some(owner) = self.leases.owner(inode).filter(|&owner| self.has_other_writer(inode, owner))
            && self.may_have_unsynced_writes(inode, owner)
            && !self.tree.is_expired(owner)
        {
            self.send_recall(inode, owner, false, true);
        }
    }

    /// Whether the client may buffer no write.
    pub(super) fn has_other_appender(&self, inode: InodeId, client: ClientId) -> bool {
        self.leases.holders_of(inode, Right::Appender).any(|appender| appender != client)
    }

    /// Whether the client may buffer writes only under a range lease, if at all.
    pub(super) fn has_other_writer(&self, inode: InodeId, client: ClientId) -> bool {
        self.has_other_appender(inode, client)
            || self.leases.holders_of(inode, Right::Writer).any(|it| it != client)
    }

    /// A new leader learns who has a file open for writing only as each host rejoins.
    pub(super) fn may_have_other_writer(&self, inode: InodeId, client: ClientId) -> bool {
        self.has_other_writer(inode, client) || self.may_be_unreclaimed(inode, Right::Writer)
    }

    /// Returns whether the owner may buffer.
    pub(super) fn resume_writing(
        &mut self,
        client: ClientId,
        inode: InodeId,
        epoch: Epoch,
        unsynced: Unsynced,
        is_overwrite: bool,
    ) -> Result<bool, Error> {
        if self.leases.get(inode, client).is_none_or(|hold| hold.mode != LeaseMode::Owned(epoch)) {
            return Err(Error::Recalled);
        } else if self.may_have_other_writer(inode, client) {
            return Ok(false);
        }
        let earlier = self.unsynced_of(inode, client);
        self.edit_sync_state(inode, |state| state.unsynced = unsynced.max(earlier));
        self.edit_hold(inode, client, |hold| {
            hold.is_new_owner = false;
            hold.only_overwrites = is_overwrite && (hold.only_overwrites || earlier == Unsynced::Nothing);
        });
        Ok(true)
    }

    /// Stores what the owner expects to buffer, which saves its `ResumeWriting` a commit. Only a later leader must assume
    /// that the owner has begun to: the grant may never reach it, or it may never write.
    pub(super) fn record_new_owner(&mut self, inode: InodeId, owner: ClientId, expected: Unsynced) {
        let expected = if self.may_have_other_writer(inode, owner) { Unsynced::Nothing } else { expected };
        self.record_unsynced(inode, expected);
        self.edit_hold(inode, owner, |hold| hold.is_new_owner = true);
    }

    /// For an owner that is new, or has published or proposed all its writes.
    pub(super) fn record_unsynced(&mut self, inode: InodeId, unsynced: Unsynced) {
        self.edit_sync_state(inode, |state| state.unsynced = unsynced);
        self.forget_reports_if_intact(inode);
    }

    /// For a writer whose mode is about to end. Whatever it has not published by now is dropped.
    pub(super) fn record_writer_leaving(&mut self, inode: InodeId, client: ClientId, abandoned: bool) {
        if abandoned || self.has_range_lease(inode, client) {
            let (bytes, tail_start) =
                (self.bytes_at_risk(inode, client), self.unsynced_tail_start(inode, client));
            self.record_dropped_in(inode, self.unsynced_of(inode, client), bytes, tail_start);
        }
        if abandoned {
            self.spoil_if_updating(inode, client);
        }
        self.forget_reports_if_intact(inode);
        self.limit_early_appends(inode, client);
        self.edit_sync_state(inode, |state| state.unsynced = Unsynced::default());
    }

    /// Whether taking a writer's mode away could drop writes that have returned.
    pub(super) fn may_have_unsynced_writes(&self, inode: InodeId, writer: ClientId) -> bool {
        self.unsynced_of(inode, writer) > Unsynced::Nothing
    }

    pub(super) fn unsynced_of(&self, inode: InodeId, writer: ClientId) -> Unsynced {
        if self.tree.write_epochs[&inode].owned {
            let is_new = self.leases.get(inode, writer).is_some_and(|hold| hold.is_new_owner);
            if is_new { Unsynced::Nothing } else { self.sync_state(inode).unsynced }
        } else if self.has_range_lease(inode, writer) {
            Unsynced::Writes
        } else if self.may_have_unreclaimed_appends(inode, writer) {
            Unsynced::Appends
        } else {
            Unsynced::Nothing
        }
    }

    pub(super) fn has_range_lease(&self, inode: InodeId, client: ClientId) -> bool {
        self.range_index.held_by(inode, client).next().is_some()
    }

    pub(super) fn record_dropped(&mut self, inode: InodeId, lost: Unsynced) {
        self.record_dropped_in(inode, lost, ANYWHERE, 0);
    }

    fn record_dropped_in(&mut self, inode: InodeId, lost: Unsynced, bytes: Range<u64>, tail_start: u64) {
        if lost > Unsynced::Nothing && self.tree.file(inode).is_ok() {
            self.begin_loss(inode, lost, bytes, tail_start);
            // An overwrite may have reached its chain, although no commit has brought its time.
            self.grow(inode, 0);
        }
    }

    /// For stores that a client has dropped. They never reached a chain, so the file's times stay as they are.
    pub(super) fn record_dropped_stores(&mut self, inode: InodeId) {
        self.record_missing(inode, self.whole_file(inode));
    }

    /// A loss that is on record keeps its serial, so that the sync which is reporting it clears these bytes too.
    pub(super) fn record_missing(&mut self, inode: InodeId, bytes: Range<u64>) {
        match self.sync_state(inode).dropped.filter(|_| self.unreported_loss(inode) == Unsynced::Writes) {
            _ if self.tree.file(inode).is_err() => {}
            Some(dropped) => self.extend_loss(inode, bytes, dropped),
            None => {
                self.begin_loss(inode, Unsynced::Writes, bytes, 0);
                self.tell_holders_of_loss(inode);
            }
        }
    }

    fn begin_loss(&mut self, inode: InodeId, lost: Unsynced, bytes: Range<u64>, tail_start: u64) {
        let serial = self.next_serial();
        self.forget_reports_of_earlier_losses(inode);
        self.classify_loss(inode, lost, serial, tail_start);
        self.extend_loss(inode, bytes, serial);
        self.edit_sync_state(inode, |state| state.dropped = Some(serial));
    }

    /// For a loss whose bytes have all been replaced. No descriptor need report it.
    pub(super) fn end_loss(&mut self, inode: InodeId) {
        self.edit_sync_state(inode, |state| state.dropped = None);
        if !self.ends_short(inode) {
            self.set_flaw(inode, None);
        }
        self.forget_reports_if_intact(inode);
    }

    /// A host that has a lease on the file syncs without asking meta, and learns of dropped writes from its next grant.
    pub(super) fn tell_holders_of_loss(&mut self, inode: InodeId) {
        let holders = self.leases.holders_of(inode, Right::Cached).chain(self.leases.owner(inode));
        for client in Vec::from_iter(holders.filter(|&it| !self.tree.is_expired(it))) {
            self.send_recall(inode, client, false, true);
        }
    }

    /// For a sync that is about to report the writes that had been dropped by `serial`.
    pub(super) fn record_loss_reported(&mut self, inode: InodeId, serial: Serial) -> Attempt {
        self.forget_lost_loaders(inode);
        let Some(dropped) = self.sync_state(inode).dropped.filter(|&dropped| dropped <= serial) else {
            return Ok(());
        };
        // A client with a names lease opens the file without asking, and would take the loss for a later one.
        self.recall(inode, &[Right::Names], None)?;
        self.edit_sync_state(inode, |state| (state.dropped, state.reported) = (None, dropped));
        self.set_flaw(inode, None);
        self.forget_reports_if_intact(inode);
        Ok(())
    }

    /// For a file that is being emptied.
    pub(super) fn forget_dropped_writes(&mut self, inode: InodeId) {
        self.edit_sync_state(inode, |state| {
            *state = SyncState { unsynced: state.unsynced, ..SyncState::default() }
        });
        self.set_flaw(inode, None);
        self.forget_reports_if_intact(inode);
    }

    /// Moves the states that are only in memory into the tree, if the format level now allows that.
    pub(super) fn store_sync_states(&mut self) {
        for (inode, unstored) in std::mem::take(&mut self.unstored_sync_states) {
            self.edit_sync_state(inode, |state| *state = unstored);
        }
        self.store_flaws();
        self.store_early_appends();
    }

    pub(super) fn files_with_dropped_writes(&self) -> impl Iterator<Item = InodeId> {
        let states = self.tree.sync_states.iter().chain(&self.unstored_sync_states);
        states.filter(|(_, state)| state.dropped.is_some()).map(|(&file, _)| file)
    }

    pub(super) fn sync_state(&self, inode: InodeId) -> SyncState {
        let state = self.tree.sync_states.get(&inode).or_else(|| self.unstored_sync_states.get(&inode));
        state.copied().unwrap_or_default()
    }

    pub(super) fn edit_sync_state(&mut self, inode: InodeId, edit: impl FnOnce(&mut SyncState)) {
        let before = self.sync_state(inode);
        let mut state = before;
        edit(&mut state);
        match self.tree.format_level.allows(Feature::StoredSyncStates) {
            _ if state == before => {}
            true => self.change(Change::SyncState { inode, state }),
            false if state == SyncState::default() => _ = self.unstored_sync_states.remove(&inode),
            false => _ = self.unstored_sync_states.insert(inode, state),
        }
    }
}
