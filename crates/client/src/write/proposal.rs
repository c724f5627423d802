//! Makes a new small file durable in one step: its only chunk goes to a chain while meta records a [`Proposal`].
//!
//! Nothing else changes here. The owner keeps the file, and its next commit names the chunk as if nothing had been
//! proposed. If that commit is never made, or abandons the file, meta publishes the chunk by itself.

use std::sync::Arc;

use catena_wire::meta::{Operation, Proposal};

use crate::client::Core;
use crate::inode::{Guard, Inode, State};
use crate::piece::CHUNK;
use crate::{Result, interrupt};

impl Core {
    /// Returns whether every write to the file is now durable. If not, the caller must commit.
    pub fn propose(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut Guard<'_>) -> Result<bool> {
        let Some(proposal) = self.draft_proposal(state) else { return Ok(false) };
        let call =
            || interrupt::shielded(|| inode.session.call(Operation::Propose { inode: inode.id, proposal }));
        // The chunk may have gone to another chain instead, and the file may have been given up meanwhile.
        let holds = |state: &mut Guard<'_>, is_recorded| {
            state.record_durable_eof();
            let holds =
                is_recorded && !state.is_mode_ending() && state.layout.place(0) == Some(proposal.place());
            if let Some(owner) = state.owner.as_mut().filter(|_| holds) {
                owner.durable_changes = owner.changes;
            }
            state.save();
            holds
        };
        let record = |state: &mut Guard<'_>| {
            state.owner.iter_mut().for_each(|owner| owner.stop_buffering());
            Guard::unlocked(state, call).is_ok()
        };
        let outcome = self.while_draining(inode, state, record, holds)?;
        Ok(outcome == Some(true))
    }

    /// Also directs the chunk's send to the chain that it names.
    fn draft_proposal(&self, state: &State) -> Option<Proposal> {
        let (owner, attributes) = (state.owner.as_ref()?, &state.attributes);
        let is_new_and_small =
            state.layout.is_empty() && attributes.size < CHUNK && owner.outbox.has_only_first_chunk();
        if !is_new_and_small
            || owner.is_committing
            || state.is_mode_ending()
            || !state.pending_appends.is_empty()
        {
            return None;
        }
        let chain = self.io.chunks.choose_chains(1, &[]).pop()?;
        owner.sends.striping.lock().proposed = Some(chain);
        Some(Proposal { epoch: owner.epoch, chain, size: attributes.size, modified: attributes.modified })
    }
}
