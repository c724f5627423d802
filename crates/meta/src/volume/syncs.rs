//! A sync, a rename or a link covers every client's writes to the file that have returned, or it fails.
//!
//! Writes that are not durable are with an owner, under a range lease, or in the file's backlog. The call waits for
//! each of these. If their writer is lost or abandons them instead, the file has *dropped writes* until a sync has
//! reported that, or the file is emptied. Every other descriptor that is open at that report makes one report too.
//!
//! A descriptor that appends neither reports nor clears a loss of appends alone: the writers of a log are unrelated.
//!
//! An owner says what it may leave [`Unsynced`] when it asks for the file, and again in a `ResumeWriting`. Each commit
//! takes that back. So an owner leaves no error if it dies with no write that has returned and is not durable.
//!
//! With [`Feature::StoredSyncStates`] all this is in the tree. Without, it is only in the leader's memory: a new leader
//! knows of no dropped writes, and counts every owner as having unsynced writes.

use catena_types::{ClientId, Epoch, Feature, InodeId};
use catena_wire::meta::{Error, LeaseMode, Serial, Unsynced};

use super::leases::Right;
use super::waiters::Waiter;
use super::{Attempt, Volume};
use crate::tree::{Change, SyncState};

impl SyncState {
    /// The loss that a descriptor's sync must report, if the descriptor knows of those up to `known_loss`.
    pub(super) fn loss_to_report(&self, known_loss: Serial, is_appender: bool) -> Option<Serial> {
        let loss = self.dropped.or((self.reported > known_loss).then_some(self.reported));
        loss.filter(|_| !is_appender || self.dropped_besides_appends > known_loss.min(self.reported))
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
            if owner.is_some() && self.sync_state(inode).unsynced > Unsynced::Nothing {
                self.recall(inode, &[Right::Owned], None)?;
            }
            self.decide_proposal(inode)?;
        }
        self.recall_ranges_of_others(inode, waiter.client).and(self.await_appends(inode, waiter.arrived))?;
        Ok(self.sync_state(inode))
    }

    /// For a rename or a link, by which programs publish a finished file.
    pub(super) fn sync_to_publish(&mut self, waiter: &Waiter, inode: InodeId) -> Attempt {
        match self.sync(waiter, inode)?.dropped {
            // An older client could never clear the error.
            Some(_) if self.knows_sync_states(waiter.client) => Err(Error::DroppedWrites.into()),
            _ => Ok(()),
        }
    }

    pub(super) fn resume_writing(
        &mut self,
        client: ClientId,
        inode: InodeId,
        epoch: Epoch,
        unsynced: Unsynced,
    ) -> Result<(), Error> {
        if self.leases.get(inode, client).is_none_or(|hold| hold.mode != LeaseMode::Owned(epoch)) {
            return Err(Error::Recalled);
        }
        self.edit_sync_state(inode, |state| state.unsynced = state.unsynced.max(unsynced));
        Ok(())
    }

    /// For an owner that is new, or has published or proposed all its writes. An older client would write without a word.
    pub(super) fn record_unsynced(&mut self, inode: InodeId, owner: ClientId, unsynced: Unsynced) {
        let unsynced = if self.knows_sync_states(owner) { unsynced } else { Unsynced::Writes };
        self.edit_sync_state(inode, |state| state.unsynced = unsynced);
    }

    /// For a writer whose mode is about to end. Whatever it has not published by now is dropped.
    pub(super) fn record_writer_leaving(&mut self, inode: InodeId, client: ClientId, abandoned: bool) {
        if abandoned || self.has_range_lease(inode, client) {
            self.record_dropped(inode, self.unsynced_of(inode, client));
        }
        self.record_unleased_appends(inode, client);
        self.edit_sync_state(inode, |state| state.unsynced = Unsynced::default());
    }

    /// Whether taking a writer's mode away could drop writes that have returned.
    pub(super) fn may_have_unsynced_writes(&self, inode: InodeId, writer: ClientId) -> bool {
        self.unsynced_of(inode, writer) > Unsynced::Nothing
    }

    fn unsynced_of(&self, inode: InodeId, writer: ClientId) -> Unsynced {
        if self.tree.write_epochs[&inode].owned {
            self.sync_state(inode).unsynced
        } else if self.has_range_lease(inode, writer) {
            Unsynced::Writes
        } else if self.may_have_unreclaimed_appends(inode, writer) {
            Unsynced::Appends
        } else {
            Unsynced::Nothing
        }
    }

    fn has_range_lease(&self, inode: InodeId, client: ClientId) -> bool {
        self.tree.range_leases_in(inode, 0..u64::MAX).any(|(_, holder)| holder == client)
    }

    pub(super) fn record_dropped(&mut self, inode: InodeId, lost: Unsynced) {
        if lost > Unsynced::Nothing && self.tree.file(inode).is_ok() {
            let serial = self.next_serial();
            self.edit_sync_state(inode, |state| {
                state.dropped = Some(serial);
                if lost > Unsynced::Appends {
                    state.dropped_besides_appends = serial;
                }
            });
        }
    }

    /// For a sync that is about to report the writes that had been dropped by `serial`.
    pub(super) fn record_loss_reported(&mut self, inode: InodeId, serial: Serial) -> Attempt {
        let Some(dropped) = self.sync_state(inode).dropped.filter(|&dropped| dropped <= serial) else {
            return Ok(());
        };
        // A client with a names lease opens the file without asking, and would take the loss for a later one.
        self.recall(inode, &[Right::Names], None)?;
        self.edit_sync_state(inode, |state| (state.dropped, state.reported) = (None, dropped));
        Ok(())
    }

    /// For a file that is being emptied.
    pub(super) fn forget_dropped_writes(&mut self, inode: InodeId) {
        self.edit_sync_state(inode, |state| {
            *state = SyncState { unsynced: state.unsynced, ..SyncState::default() }
        });
    }

    /// Moves the states that are only in memory into the tree, if the format level now allows that.
    pub(super) fn store_sync_states(&mut self) {
        for (inode, unstored) in std::mem::take(&mut self.unstored_sync_states) {
            self.edit_sync_state(inode, |state| *state = unstored);
        }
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

    fn knows_sync_states(&self, client: ClientId) -> bool {
        self.sessions
            .get(&client)
            .is_some_and(|session| session.newest_level.allows(Feature::StoredSyncStates))
    }
}
