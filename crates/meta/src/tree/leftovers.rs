//! Finds the rows about sessions and writes that refer to something that does not exist.
//!
//! No correct leader stores such a row. But a new leader builds its leases from these tables, and one bad row would stop
//! each leader in turn. Nothing in them outlasts a host's crash, so dropping a row costs no more than that crash would.

use catena_types::{ClientId, InodeId};

use super::{Change, Taint, Tree, WriteEpoch};

impl Tree {
    /// The changes that remove such rows. Applying them can make other rows senseless, so ask until there are none.
    pub fn removal_of_senseless_rows(&self) -> Vec<Change> {
        let is_file = |inode| self.file(inode).is_ok();
        let has_epoch = |inode| self.write_epochs.contains_key(&inode);
        let is_writer = |inode, client| self.writers.contains(&(inode, client));
        let mut changes = Vec::new();
        for &inode in self.write_epochs.keys().filter(|&&inode| !is_file(inode)) {
            changes.push(Change::WriteEpoch { inode, write_epoch: None });
        }
        for &inode in self.appending.keys().filter(|&&inode| !is_file(inode)) {
            changes.push(Change::Appending { inode, from: None });
        }
        for &inode in self.proposals.keys().filter(|&&inode| !is_file(inode)) {
            changes.push(Change::Proposal { inode, proposal: None });
        }
        // The writes of a writer that is dropped may yet land.
        let mut drop_writer = |inode, change| {
            changes.push(change);
            changes.extend(is_file(inode).then(|| self.suspicion(inode)));
        };
        for &(inode, client) in &self.writers {
            if !has_epoch(inode) || !self.has_session(client) {
                drop_writer(inode, Change::Writer { inode, client, present: false });
            }
        }
        for (&(inode, start), _) in self.reservations.iter().filter(|(key, it)| !is_writer(key.0, it.1)) {
            drop_writer(inode, Change::Reservation { inode, start, reservation: None });
        }
        for (&(inode, start), _) in self.range_leases.iter().filter(|(key, it)| !is_writer(key.0, it.1)) {
            drop_writer(inode, Change::RangeLease { inode, start, lease: None });
        }
        for (&inode, held) in &self.locks {
            let mut locks = held.clone();
            locks.retain(|lock| self.has_session(lock.client) && self.record(inode).is_ok());
            changes.extend((locks != *held).then_some(Change::Locks { inode, locks }));
        }
        changes
    }

    fn has_session(&self, client: ClientId) -> bool {
        self.sessions.contains_key(&client)
    }

    fn suspicion(&self, inode: InodeId) -> Change {
        let write_epoch = self.write_epochs.get(&inode).copied().unwrap_or_default();
        Change::WriteEpoch { inode, write_epoch: Some(WriteEpoch { taint: Taint::Suspect, ..write_epoch }) }
    }
}
