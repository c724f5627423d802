//! Makes a new small file durable in one step: its only chunk goes to a chain while meta records a [`Proposal`]. The
//! same serves for small appends to a file that is [reopened for each](super::reopened).
//!
//! Nothing else changes here. The owner keeps the file, and its next commit names the chunk as if nothing had been
//! proposed. If that commit is never made, or abandons the file, meta publishes the chunk by itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use catena_types::{Feature, Place};
use catena_wire::meta::{AttributeChanges, Operation, Proposal, Reply, SetTime, Unsynced};

use crate::client::Core;
use crate::inode::{Guard, Inode, State};
use crate::piece::CHUNK;
use crate::{Error, Result, interrupt};

impl Core {
    /// Returns whether every write to the file is now durable. If not, the caller must commit.
    pub fn propose_first_chunk(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut Guard<'_>) -> Result<bool> {
        let Some(proposal) = self.draft_proposal(state) else { return Ok(false) };
        self.propose(inode, state, proposal, proposal.place(), None)
    }

    /// Sets a new small file's modification time with its proposal, where otherwise the chunk, its commit and the change would
    /// follow each other. Returns whether all is durable. If not, the caller must make the changes again.
    pub fn propose_with_time(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        changes: AttributeChanges,
    ) -> Result<bool> {
        let (None, Some(SetTime::To(modified))) = (changes.size, changes.modified) else { return Ok(false) };
        // A commit raises the change time to its modification time. And stores to a mapping must come before the change.
        let is_possible = move |state: &State| {
            state.owner.is_some()
                && state.layout.is_empty()
                && modified <= state.attributes.changed
                && !state.pages.may_exist
                && state.write_backs.is_empty()
        };
        if !is_possible(state) || !self.io.chunks.format_level().allows(Feature::QuickLogs) {
            return Ok(false);
        }
        let is_durable = Arc::new(AtomicBool::new(false));
        let outcome = is_durable.clone();
        self.committing(inode, state, move |core, inode, state| {
            if is_possible(state)
                && let Some(draft) = core.draft_proposal(state)
            {
                let proposal = Proposal { modified, ..draft };
                outcome.store(core.propose(inode, state, proposal, proposal.place(), Some(changes))?, SeqCst);
            }
            Ok(())
        })
        .map_err(Error::after_partial_change)?;
        Ok(is_durable.load(SeqCst))
    }

    /// The same, if the owner has only appended within the last chunk that meta knows of.
    pub fn propose_appends(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut Guard<'_>) -> Result<bool> {
        inode.wait_while(state, |state| state.owner.as_ref().is_some_and(|owner| owner.is_committing))?;
        let is_allowed = may_propose(state) && self.io.chunks.format_level().allows(Feature::QuickLogs);
        let Some(owner) = state.owner.as_ref().filter(|_| is_allowed && !state.pages.may_exist) else {
            return Ok(false);
        };
        let (size, modified) = (state.attributes.size, state.attributes.modified);
        let index = size / CHUNK;
        let is_in_last_chunk = owner.durable_eofs.last().is_some_and(|eof| eof / CHUNK == index)
            && owner.outbox.has_only_chunk(index);
        let place =
            state.layout.place(index).filter(|_| !state.locate(index).is_some_and(|it| it.is_frozen()));
        match (owner.writes_at_risk(), place) {
            (Unsynced::Nothing, _) => Ok(owner.may_buffer_since.is_none()),
            (Unsynced::Appends, Some(place)) if is_in_last_chunk => {
                let proposal = Proposal { epoch: owner.epoch, chain: place.chain, size, modified };
                self.propose(inode, state, proposal, place, None)
            }
            _ => Ok(false),
        }
    }

    fn propose(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        proposal: Proposal,
        place: Place,
        changes: Option<AttributeChanges>,
    ) -> Result<bool> {
        let call = || {
            let releases = Vec::from_iter(changes.and_then(|_| self.release_early(inode, true, false)));
            let operation = Operation::Propose { inode: inode.id, proposal, changes };
            interrupt::shielded(|| inode.session.call_releasing(releases, operation))
        };
        // The chunk may have gone to another chain instead, and the file may have been given up meanwhile.
        let holds = |state: &mut Guard<'_>, is_recorded| {
            state.record_durable_eof();
            let holds = is_recorded
                && !state.is_mode_ending()
                && state.layout.place(proposal.size / CHUNK) == Some(place);
            if let Some(owner) = state.owner.as_mut().filter(|_| holds) {
                owner.durable_changes = owner.changes;
            }
            state.save();
            holds
        };
        let record = |state: &mut Guard<'_>| {
            state.owner.iter_mut().for_each(|owner| owner.stop_buffering());
            let answer = Guard::unlocked(state, call);
            if let Ok((Reply::InodeInfo(info), ticket)) = &answer
                && state.owner_at(proposal.epoch).is_some()
            {
                state.attributes.modified = proposal.modified;
                self.apply_info(inode, state, info, ticket.sent);
            }
            answer.is_ok()
        };
        let outcome = self.while_draining(inode, state, record, holds)?;
        Ok(outcome == Some(true))
    }

    /// Also directs the chunk's send to the chain that it names.
    fn draft_proposal(&self, state: &State) -> Option<Proposal> {
        let (owner, attributes) = (state.owner.as_ref()?, &state.attributes);
        let is_new_and_small =
            state.layout.is_empty() && attributes.size < CHUNK && owner.outbox.has_only_chunk(0);
        if !is_new_and_small || !may_propose(state) {
            return None;
        }
        let chain = self.io.chunks.choose_chains(1, &[]).pop()?;
        owner.sends.striping.lock().proposed = Some(chain);
        Some(Proposal { epoch: owner.epoch, chain, size: attributes.size, modified: attributes.modified })
    }
}

fn may_propose(state: &State) -> bool {
    state.owner.as_ref().is_some_and(|owner| !owner.is_committing)
        && !state.is_mode_ending()
        && state.pending_appends.is_empty()
}
