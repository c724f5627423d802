//! Makes programs that share memory through a file start afresh if a host fails in the middle of an update.
//!
//! Such a program, as SQLite in WAL mode, keeps a shared lock on one part of the file for as long as it has it mapped, and takes
//! exclusive locks on other parts to update it. Whoever finds no lock on the file rebuilds it. An unlock makes the stores durable. If
//! they are lost before that, the updater may still take its update for complete, and the others would undo it.
//!
//! LMDB updates the file under no lock but the shared one, and all its users are on one host. So any loss of the stores or the locks of
//! a file's only host counts too.
//!
//! The file is then *spoiled*: nobody gets an `fcntl` lock on it until all those locks have gone. A program that saw those locks must
//! then begin with an exclusive one.

use std::collections::BTreeSet;

use catena_types::{ClientId, InodeId};
use catena_wire::meta::{Error, LockKind, MappingReport};

use super::Volume;
use crate::tree::{Change, HeldLock, MappingState};

/// The longest shared lock with which a program marks its presence.
const MAX_MARK_BYTES: u64 = 16;

impl HeldLock {
    fn is_mark(&self) -> bool {
        !self.lock.flock
            && self.lock.kind == LockKind::Read
            && self.lock.last - self.lock.first < MAX_MARK_BYTES
    }
}

impl Volume {
    pub(super) fn record_mapping(&mut self, inode: InodeId, client: ClientId, report: MappingReport) {
        match report {
            MappingReport::PlainUser => return self.unspoil_if_unused(inode),
            MappingReport::UnreportedLoss => return self.record_dropped_stores(inode),
            MappingReport::RefusedStores => return self.record_refused_stores(inode),
            MappingReport::Writable | MappingReport::ExpectsStores | MappingReport::HasStored => {
                return self.add_mapper(inode, client, report);
            }
            MappingReport::Settled => return self.set_mapper_unsettled(inode, client, false),
            MappingReport::Closed => return self.set_mapper(inode, client, None),
            // The sync that reports the loss clears it, as for any dropped write.
            MappingReport::ReportedLoss => return,
            MappingReport::Mapped | MappingReport::LostStores => {}
        }
        if self.tree.has_locks(inode, client) && self.mapping_state(inode).is_none() {
            self.set_mapping_state(inode, Some(MappingState::Intact));
        }
        if report == MappingReport::LostStores {
            self.spoil_if_updating(inode, client);
            self.spoil_if_only_user(inode, client);
        }
    }

    /// For a client that has lost stores to the file, or is losing its locks on it.
    pub(super) fn spoil_if_only_user(&mut self, inode: InodeId, client: ClientId) {
        if self.mapping_state(inode) == Some(MappingState::Intact)
            && self.fcntl_locks(inode).all(|held| held.client == client)
            && self.fcntl_locks(inode).any(HeldLock::is_mark)
        {
            self.spoil(inode, client);
        }
    }

    fn spoil(&mut self, inode: InodeId, client: ClientId) {
        tracing::warn!(%inode, %client, "{}", Error::StoresLost);
        self.set_mapping_state(inode, Some(MappingState::Spoiled));
    }

    /// For a request that can wait. Whether it would join users that are all silent, and whose stores may be lost.
    pub(super) fn joins_silent_users(&mut self, inode: InodeId, wanted: HeldLock) -> Result<bool, Error> {
        let is_silent = |held: &HeldLock| held.client != wanted.client && !self.is_heard(held.client);
        if !wanted.is_mark()
            || self.mapping_state(inode) != Some(MappingState::Intact)
            || !self.fcntl_locks(inode).all(is_silent)
            || !self.fcntl_locks(inode).any(HeldLock::is_mark)
        {
            return Ok(false);
        }
        self.take_locks_of_expired_users(inode);
        self.check_not_spoiled(inode, wanted).map(|()| self.fcntl_locks(inode).next().is_some())
    }

    fn take_locks_of_expired_users(&mut self, inode: InodeId) {
        for client in BTreeSet::from_iter(self.fcntl_locks(inode).map(|held| held.client)) {
            self.take_locks_if_expired(inode, client);
        }
    }

    /// For a client that may have lost stores to the file.
    pub(super) fn spoil_if_updating(&mut self, inode: InodeId, client: ClientId) {
        let locks = || self.fcntl_locks(inode).filter(|held| held.client == client);
        if self.mapping_state(inode) == Some(MappingState::Intact)
            && locks().any(HeldLock::is_mark)
            && locks().any(|held| held.lock.kind == LockKind::Write)
        {
            self.spoil(inode, client);
        }
    }

    /// For a client that is losing locks. A lock on one file may guard the update of another.
    pub(super) fn spoil_updates_of(&mut self, client: ClientId) {
        for inode in Vec::from_iter(self.tree.locked_mappings.keys().copied()) {
            self.spoil_if_updating(inode, client);
        }
    }

    /// For a client whose session expires or ends. The next user rebuilds these files, so their stores are no loss to a sync or a rename.
    pub(super) fn forget_mappers_of_shared_memory(&mut self, client: ClientId) {
        for inode in Vec::from_iter(self.tree.locked_mappings.keys().copied()) {
            if self.fcntl_locks(inode).any(|held| held.client == client && held.is_mark()) {
                self.set_mapper(inode, client, None);
            }
        }
    }

    /// Call for each request for a lock, or test of one.
    pub(super) fn check_not_spoiled(&mut self, inode: InodeId, wanted: HeldLock) -> Result<(), Error> {
        if wanted.lock.flock || wanted.lock.kind == LockKind::Unlock {
            return Ok(());
        }
        let is_exclusive = wanted.lock.kind == LockKind::Write;
        if self.mapping_state(inode) == Some(MappingState::Spoiled) {
            self.take_locks_of_expired_users(inode);
            // A shared lock may come from a program that saw the last users' locks, and so will not rebuild the file.
            if !is_exclusive || self.fcntl_locks(inode).next().is_some() {
                return Err(Error::StoresLost);
            }
        }
        // With the database locked exclusively, SQLite's last connection reads its mapping without locks, and then deletes the log.
        let is_used = |(&other, &state): (&InodeId, &MappingState)| {
            state == MappingState::Spoiled && self.fcntl_locks(other).any(|held| held.same_holder(&wanted))
        };
        if is_exclusive && self.tree.locked_mappings.iter().any(is_used) {
            Err(Error::StoresLost)
        } else {
            Ok(())
        }
    }

    /// Call before an exclusive lock is granted. Its holder has the file to itself if there are no others.
    pub(super) fn unspoil_if_unused(&mut self, inode: InodeId) {
        if self.mapping_state(inode) == Some(MappingState::Spoiled)
            && self.fcntl_locks(inode).next().is_none()
        {
            self.set_mapping_state(inode, None);
        }
    }

    /// For a file whose last lock has gone.
    pub(super) fn forget_intact_mapping(&mut self, inode: InodeId) {
        if self.mapping_state(inode) == Some(MappingState::Intact) {
            self.set_mapping_state(inode, None);
        }
    }

    pub(super) fn set_mapping_state(&mut self, inode: InodeId, state: Option<MappingState>) {
        if state != self.mapping_state(inode) {
            self.change(Change::LockedMapping { inode, state });
        }
    }

    fn mapping_state(&self, inode: InodeId) -> Option<MappingState> {
        self.tree.locked_mappings.get(&inode).copied()
    }

    fn fcntl_locks(&self, inode: InodeId) -> impl Iterator<Item = &HeldLock> {
        self.tree.locks(inode).iter().filter(|held| !held.lock.flock)
    }
}
