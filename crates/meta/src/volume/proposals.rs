//! A small file's size is made durable at the same time as its bytes, and not after them.
//!
//! The owner *proposes* the commit that it will make if the file's only chunk lands on a certain chain.
//! Nothing is published by that. Nearly always the commit follows within a millisecond, and takes the
//! proposal's place. If the ownership ends otherwise, the file's repair decides: it fences the chain, after
//! which the chunk either is there or never will be, and publishes it if it is.
//!
//! A commit that only *confirms* a new file's proposal is answered before it is durable, and is saved with the next change.
//! A leader that lacks it learns of it from the owner's claim of a cached lease, or else publishes the same by a repair.
//!
//! An owner may also propose to *extend* the file within its last chunk. The repair then goes by the chunk's length.
//!
//! Invariants:
//! - A file with a proposal has either its proposer for an owner or a suspect write epoch. It has no chunk bound, unless
//!   the proposal is an extension.
//! - While it has one, no exact size is reported, no mode is granted, and neither size nor time is set.
//! - A proposed chunk is not garbage.

use catena_types::{CHUNK_BYTES, ClientId, Feature, InodeId};
use catena_wire::meta::{
    AfterCommit, AttributeChanges, Commit, Error, LeaseMode, Operation, Proposal, SetTime, Unsynced,
};

use super::journal::Gate;
use super::leases::Right;
use super::{Attempt, Volume};
use crate::tree::{Change, Taint};

impl Volume {
    pub(super) fn propose(
        &mut self,
        client: ClientId,
        inode: InodeId,
        proposal: Proposal,
    ) -> Result<(), Error> {
        if self.leases.get(inode, client).is_none_or(|hold| hold.mode != LeaseMode::Owned(proposal.epoch)) {
            return Err(Error::Revoked);
        }
        let file = self.tree.file(inode)?;
        let (chunk, is_extension) = (u64::from(CHUNK_BYTES), !file.layout.is_empty());
        let earlier = self.tree.proposals.get(&inode);
        let size = earlier.map_or(file.record.size, |earlier| earlier.size);
        let (index, grown_bytes) = (size / chunk, size - file.record.size);
        let is_valid = match is_extension {
            false => index == 0 && earlier.is_none(),
            true => {
                self.tree.format_level.allows(Feature::QuickLogs)
                    // A restore accepts the proposal, and only a dense file's missing bytes do not read as zeros.
                    && file.last_write.is_dense()
                    && self.tree.boundary(inode, size).is_some()
                    && !self.tree.has_frozen_chunk(inode, index..index + 1)
            }
        };
        if !is_valid || !(size.max(1)..(index + 1) * chunk).contains(&proposal.size) {
            return Err(Error::Invalid);
        }
        self.tree.acceptance(inode).into_iter().flatten().for_each(|change| self.change(change));
        self.quota_ledger.reduce_grant(inode, grown_bytes);
        self.room.spend_of_owner(inode, grown_bytes);
        self.change(Change::Proposal { inode, proposal: Some(proposal) });
        let unsynced = self.unsynced_of(inode, client);
        self.edit_sync_state(inode, |state| state.proposed = unsynced);
        if is_extension {
            self.record_new_owner(inode, client, unsynced);
        } else {
            self.record_unsynced(inode, Unsynced::Nothing);
        }
        Ok(())
    }

    /// For an owner that sets the time of a file which it has just written, as `tar` and `cp -p` do. It never waits, since
    /// the owner answers no recall meanwhile.
    pub(super) fn propose_with_attributes(
        &mut self,
        client: ClientId,
        inode: InodeId,
        proposal: Proposal,
        changes: AttributeChanges,
    ) -> Result<(), Error> {
        let changes = self.prepare_changes(inode, changes)?;
        if changes.size.is_some() || changes.modified != Some(SetTime::To(proposal.modified)) {
            return Err(Error::Invalid);
        } else if self.recall(inode, &[Right::Names], None).is_err() {
            return Err(Error::Recalled);
        }
        self.propose(client, inode, proposal).map(|()| self.store_attributes(inode, changes))
    }

    /// If the operation ends an ownership and publishes exactly what was proposed: the gate of that proposal.
    pub(super) fn gate_of_confirmed_proposal(&self, operation: &Operation) -> Option<Gate> {
        let Operation::Commit(commit) = operation else { return None };
        let (inode, proposal) = (commit.inode, self.tree.proposals.get(&commit.inode)?);
        let only_confirms = matches!(commit.after, AfterCommit::Cache | AfterCommit::Release)
            && !self.proposes_extension(inode)
            && self.tree.format_level.allows(Feature::StoredSyncStates)
            && self.sync_state(inode).unsynced == Unsynced::Nothing
            && (commit.size, commit.modified) == (proposal.size, Some(proposal.modified))
            && commit.bound.places().eq([(0, proposal.place())])
            && (commit.emptied.is_empty() && commit.gaps_end == 0 && commit.has_only_appended)
            && !commit.owes_stores;
        only_confirms.then(|| self.journal.gate_of_inode(inode))
    }

    /// For a client that claims a cached lease. If it still counts as the proposer, it has that lease from a confirmation
    /// which the last leader answered and did not save.
    pub(super) fn redo_confirmation(&mut self, client: ClientId, inode: InodeId) {
        if self.tree.proposals.contains_key(&inode)
            && self.tree.writers.contains(&(inode, client))
            && !self.proposes_extension(inode)
        {
            self.finish_proposal(inode, true);
            self.take_mode(inode, client, false);
            self.cleanup.request_sweep(inode);
        }
    }

    /// Whether the commit leaves out what the file's proposal has made durable.
    pub(super) fn contradicts_proposal(&self, commit: &Commit) -> bool {
        self.tree.proposals.get(&commit.inode).is_some_and(|proposal| {
            match self.proposes_extension(commit.inode) {
                true => commit.size < proposal.size,
                false => commit.bound.place(0).is_none(),
            }
        })
    }

    pub(super) fn proposes_extension(&self, inode: InodeId) -> bool {
        self.tree.proposals.contains_key(&inode) && !self.tree.inodes[&inode].layout.is_empty()
    }

    /// Succeeds once the file has no proposal. Asking the owner for the size is not enough, because an owner
    /// whose later writes have failed no longer knows it.
    pub(super) fn decide_proposal(&mut self, inode: InodeId) -> Attempt {
        if !self.tree.proposals.contains_key(&inode) {
            return Ok(());
        }
        self.recall(inode, &[Right::Owned], None)?;
        self.repair(inode, Taint::Suspect)
    }

    /// Publishes the proposal if the repair found its chunk, and drops the proposal either way.
    pub(super) fn finish_proposal(&mut self, inode: InodeId, has_landed: bool) {
        let changes = self.tree.acceptance(inode).filter(|_| has_landed);
        changes.into_iter().flatten().for_each(|change| self.change(change));
        let proposed = self.sync_state(inode).proposed;
        if self.drop_proposal(inode).is_some() && !has_landed {
            self.record_dropped(inode, proposed);
        }
    }

    pub(super) fn drop_proposal(&mut self, inode: InodeId) -> Option<Proposal> {
        let proposal = *self.tree.proposals.get(&inode)?;
        self.change(Change::Proposal { inode, proposal: None });
        self.edit_sync_state(inode, |state| state.proposed = Unsynced::default());
        Some(proposal)
    }
}
