//! A small file's size is made durable at the same time as its bytes, and not after them.
//!
//! The owner *proposes* the commit that it will make if the file's only chunk lands on a certain chain.
//! Nothing is published by that. Nearly always the commit follows within a millisecond, and takes the
//! proposal's place. If the ownership ends otherwise, the file's repair decides: it fences the chain, after
//! which the chunk either is there or never will be, and publishes it if it is.
//!
//! Invariants:
//! - A file with a proposal has no chunk bound, and has either its proposer for an owner or a suspect write
//!   epoch.
//! - While it has one, no exact size is reported, no mode is granted, and neither size nor time is set.
//! - A proposed chunk is not garbage.

use catena_types::{CHUNK_BYTES, ClientId, InodeId};
use catena_wire::meta::{Error, LeaseMode, Proposal, Unsynced};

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
        let is_small = (file.record.size.max(1)..CHUNK_BYTES.into()).contains(&proposal.size);
        if !is_small || !file.layout.is_empty() || self.tree.proposals.contains_key(&inode) {
            return Err(Error::Invalid);
        }
        self.change(Change::Proposal { inode, proposal: Some(proposal) });
        let unsynced = self.unsynced_of(inode, client);
        self.edit_sync_state(inode, |state| state.proposed = unsynced);
        self.record_unsynced(inode, Unsynced::Nothing);
        Ok(())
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
