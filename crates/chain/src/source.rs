//! The tail's side of a resync: it lists its chunks and hands out copies. It keeps no state for this.

use catena_types::{ChunkId, Member, Version};

use crate::replica::Step;
use crate::{Action, Message, Replica};

impl Replica {
    pub(crate) fn take_list(&mut self, step: &mut Step, joiner: Member, nonce: u64, after: Option<ChunkId>) {
        // A write from an earlier chain version may have been committed, and read, without the joiner.
        // The joiner must not finish its last pass until it has those.
        let uncertain = self.pending.values().any(|pending| pending.state.version.chain < self.chain.version);
        let is_live = self.chain.live_joiner().is_some();
        self.round.blocked_by_heirs |= is_live && uncertain && self.is_frozen();
        if (is_live && uncertain) || !self.is_fit_source() {
            return self.send(step, joiner, Message::Working);
        }
        let chunks = step.index.list(after, self.limits.page_chunks);
        let is_last = chunks.len() < self.limits.page_chunks;
        self.send(step, joiner, Message::Page { nonce, chunks, is_last });
    }

    pub(crate) fn take_fetch(
        &mut self,
        step: &mut Step,
        joiner: Member,
        nonce: u64,
        chunk: ChunkId,
        have: Option<Version>,
        urgent: bool,
    ) {
        let pending = self.pending.get(&chunk).map(|pending| pending.state.version);
        let is_live = self.chain.live_joiner().is_some();
        // An heir may hold the pending version as its only copy, and must not trade it for an older one.
        let is_blocked = is_live && pending.is_some() && self.is_frozen();
        self.round.blocked_by_heirs |= is_blocked;
        if is_blocked || !self.is_fit_source() {
            return self.send(step, joiner, Message::Working);
        }
        let state = step.index.state(chunk);
        let committed = state.as_ref().map(|state| state.version);
        // The joiner commits before the tail does, so it can be one version ahead.
        let is_current = have.is_some() && (have == committed || have == pending);
        let left_for_live_pass = pending.is_some() && !is_live;
        if is_current || left_for_live_pass {
            return self.send(step, joiner, Message::Keep { nonce, chunk });
        }
        let copy = Message::Copy { nonce, chunk, state };
        let Some(version) = committed else { return self.send(step, joiner, copy) };
        self.send(step, joiner, Message::Working);
        step.actions.push(Action::SendCopy {
            to: joiner,
            envelope: self.envelope(joiner, copy),
            chunk,
            version,
            urgent,
        });
    }

    fn is_fit_source(&self) -> bool {
        self.installing.is_empty() && !self.round.broken
    }
}
