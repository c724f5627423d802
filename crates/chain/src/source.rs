//! The members' side of a resync: the tail lists its chunks, and members send copies. They keep no state for this.

use catena_types::sabotage::Bug;
use catena_types::{ChunkId, ChunkState, Member, Version};

use crate::propagate::Pending;
use crate::replica::Step;
use crate::{Action, CopyScope, Message, Replica};

/// A [`Message::Fetch`].
pub(crate) struct Fetch {
    pub nonce: u64,
    pub chunk: ChunkId,
    pub have: Option<Version>,
    pub orphan: Option<Version>,
    pub urgent: bool,
}

impl Replica {
    /// The members that the joiner may fetch from. Any member's committed version will do in the background,
    /// because the live pass checks everything against the tail.
    pub(crate) fn sources(&self) -> &[Member] {
        let members = &self.chain.members[..];
        if self.chain.live_joiner().is_some() { &members[members.len().saturating_sub(1)..] } else { members }
    }

    pub(crate) fn on_list(
        &mut self,
        step: &mut Step,
        joiner: Member,
        nonce: u64,
        after: Option<ChunkId>,
        with_digests: bool,
    ) {
        // A write from an earlier chain version may have been committed, and read, without the joiner.
        // The joiner must not finish its last pass until it has those.
        let uncertain = self.pending.values().any(|pending| pending.state.version.chain < self.chain.version);
        let must_not_finish = uncertain && self.chain.live_joiner().is_some();
        let may_list = self.is_fit_source() && (!must_not_finish || self.keeps_heirs_during_copy());
        let chunks = if may_list { step.index.list(after, self.limits.page_chunks) } else { Vec::new() };
        if !may_list || must_not_finish && chunks.is_empty() {
            self.per_version.blocked_by_heirs |= must_not_finish && self.is_frozen();
            return self.send(step, joiner, Message::Working);
        }
        let is_last = chunks.len() < self.limits.page_chunks && !must_not_finish;
        let end = chunks.last().filter(|_| with_digests && !is_last).map(|(chunk, _)| *chunk);
        let digests = end.map_or_else(Vec::new, |end| step.index.digests(Some(end), self.limits.page_chunks));
        self.send(step, joiner, Message::Page { nonce, chunks, is_last, digests });
    }

    pub(crate) fn on_fetch(&mut self, step: &mut Step, joiner: Member, fetch: Fetch) {
        let Fetch { nonce, chunk, have, orphan, urgent } = fetch;
        let pending = self.pending.get(&chunk).map(|pending| pending.state.version);
        let is_live = self.chain.live_joiner().is_some();
        // An heir may hold the pending version as its only copy, and must not trade it for an older one.
        let is_blocked = is_live && pending.is_some() && self.is_frozen() && !self.keeps_heirs_during_copy();
        self.per_version.blocked_by_heirs |= is_blocked;
        let is_being_checked = !self.is_frozen() && self.pending.get(&chunk).is_some_and(Pending::is_orphan);
        if is_blocked || is_being_checked || !self.is_fit_source() {
            return self.send(step, joiner, Message::Working);
        }
        let state = step.index.state(chunk);
        let committed = state.as_ref().map(|state| state.version);
        // Commits are recorded lazily, so even an orphan may be an acknowledged write that this drive has lost. But
        // an unreconciled replica that is not yet live is an old copy, whose orphan the chain may have dropped long ago.
        let is_unreconciled = self.chain.unreconciled.contains(&joiner.target);
        let wanted_orphan =
            orphan.filter(|&it| is_unreconciled && is_live && !self.is_fenced_off(step, chunk, it));
        if is_unreconciled && have.max(wanted_orphan) > committed.max(pending) {
            return self.send(step, joiner, Message::Behind { nonce, chunk });
        }
        let is_ancestor = |old: &Version| state.as_ref().is_some_and(|it| it.changed_since(*old).is_some());
        if orphan.as_ref().is_some_and(is_ancestor) {
            return self.send(step, joiner, Message::Confirm { nonce, chunk });
        }
        // The joiner commits before the tail does, so it can be one version ahead.
        let is_current = orphan.is_none() && have.is_some() && (have == committed || have == pending);
        let left_for_live_pass = pending.is_some() && !is_live && !(is_unreconciled && orphan.is_some());
        if is_current || left_for_live_pass {
            return self.send(step, joiner, Message::Keep { nonce, chunk });
        }
        let scope = have.filter(is_ancestor).map_or(CopyScope::WHOLE, CopyScope::Since);
        let copy = Message::Copy { nonce, chunk, state, scope };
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

    /// Whether the joiner copies all that is committed before the only member asks for the heirs to be dropped. A
    /// spare may copy for many minutes, in which an heir can still take over. The next chain version starts another
    /// pass, which fetches what the member commits then.
    pub(crate) fn keeps_heirs_during_copy(&self) -> bool {
        let is_holder = |id| self.chain.heirs.contains(id) || self.chain.unreconciled.contains(id);
        self.is_frozen() && self.chain.joiner.as_ref().is_some_and(|joiner| !is_holder(&joiner.member.target))
    }

    fn is_fit_source(&self) -> bool {
        self.installing.is_empty() && !self.per_version.broken
    }

    /// Whether the chunk's file has been fenced on one copy since `orphan`. The member that took the fence had settled all
    /// of the file's writes that had reached it. The heirs were away and may have staged others, which must not land now.
    /// Commits are recorded lazily, so after a power cut an acknowledged fence may be an orphan itself.
    ///
    /// A fence on two copies does not count. It leaves no heirs behind, and may have followed the loss of acknowledged writes.
    fn is_fenced_off(&self, step: &mut Step, chunk: ChunkId, orphan: Version) -> bool {
        let fence = ChunkId::fence_of(chunk.inode);
        let staged = self.pending.get(&fence).filter(|_| !Bug::StagedFenceIgnored.is_on());
        let rules_out = |fence: &ChunkState| fence.is_fence_on_one_copy() && fence.version > orphan;
        staged.is_some_and(|it| rules_out(&it.state))
            || step.index.state(fence).as_ref().is_some_and(rules_out)
    }
}
