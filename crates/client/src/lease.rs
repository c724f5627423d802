//! Getting rights from meta, and giving them back.
//!
//! Functions that take a [`Guard`] may unlock it while they wait, and return with it locked.

use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_types::Moment;
use catena_wire::meta::{
    self, AfterCommit, Claim, InodeInfo, LeaseMode, Notice, Operation, PendingAppend, Recall, Release, Reply,
    VolumeId, Want,
};

use crate::client::Core;
use crate::inode::{Guard, Inode, State};
use crate::session::{JoinResult, LeaseHolder, Session};
use crate::write::finish_merging;
use crate::{Error, Result};

/// How long a recall waits for a read in progress, or for the grant that it overtook. Either could simply
/// be redone, but under steady contention it would then be redone for ever.
const GRACE: Duration = Duration::from_millis(50);

impl Core {
    /// Returns once the state allows what is wanted, in a valid session.
    pub fn lease(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut Guard<'_>, want: Want) -> Result<()> {
        loop {
            inode.wait_while(state, State::is_in_flux)?;
            if !state.allows(want) {
                // Meta would recall a mode that is in the way. Offering it saves the round trip.
                let is_in_the_way =
                    state.mode == LeaseMode::Cached || (want == Want::Own && state.is_shared());
                let release =
                    is_in_the_way.then(|| self.surrender(inode, state, AfterCommit::Release)).transpose()?;
                self.acquire(inode, state, want, release)?;
            } else if inode.session.is_valid() {
                return Ok(());
            } else {
                Guard::unlocked(state, || inode.session.wait_until_valid())?;
            }
        }
    }

    /// Asks once. The answer may come too late to grant anything.
    pub fn acquire(
        &self,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        want: Want,
        release: Option<Release>,
    ) -> Result<Box<InodeInfo>> {
        self.ask_for_info(inode, state, Operation::Acquire { inode: inode.id, want }, release)
    }

    /// As [`Self::acquire`], for any operation that is answered with the inode's node.
    pub fn ask_for_info(
        &self,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        operation: Operation,
        release: Option<Release>,
    ) -> Result<Box<InodeInfo>> {
        state.acquirers += 1;
        let answer =
            Guard::unlocked(state, || inode.session.call_releasing(Vec::from_iter(release), operation));
        state.acquirers -= 1;
        inode.changed.notify_all();
        // `fstat` comes without a handle, but an open file has no path to resolve again either.
        let is_open = state.opens > state.opening;
        let answer = answer
            .map_err(|error| if is_open && !state.is_directory() { error.for_open_file() } else { error });
        let (Reply::InodeInfo(info), ticket) = answer? else { return Err(Error::unexpected_reply()) };
        self.adopt(inode, state, &info, ticket.sent);
        Ok(info)
    }

    pub fn adopt(&self, inode: &Arc<Inode>, state: &mut State, info: &InodeInfo, sent: Moment) -> bool {
        let adopted = state.adopt(info, sent, inode.session.floor());
        self.inodes.watch(inode, state);
        adopted
    }

    /// Ends the use of the mode, publishing what was written under it; an owner goes on as `then` says.
    /// Failures to write go to the handles. Returns the release that tells meta.
    pub fn surrender(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        then: AfterCommit,
    ) -> Result<Release> {
        inode.wait_while(state, |state| state.surrendering)?;
        state.surrendering = true;
        let outcome = self.finish_using(inode, state, then);
        state.surrendering = false;
        inode.changed.notify_all();
        outcome.map(|()| Release { mode: true, ..state.release(inode.id) })
    }

    fn finish_using(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        then: AfterCommit,
    ) -> Result<()> {
        inode.wait_while(state, |state| state.shared_writers > 0)?;
        inode.changed.wait_while_until(state, |state| state.readers > 0, Instant::now() + GRACE);
        if state.owner.is_some() {
            return self.give_up_ownership(inode, state, then);
        }
        self.publish(inode, state, 0..u64::MAX)?;
        self.report_overwrites(inode, state);
        if state.shared.in_doubt {
            // Meta must fence the file, so it must hear of this before any ordinary release.
            let release = state.abandonment(inode.id);
            state.lease_generation += 1;
            Guard::unlocked(state, || inode.session.release(&[release]));
        }
        state.end_mode();
        Ok(())
    }

    /// Gives up, before a call of our own, what meta would otherwise have to recall and is cheap to give.
    pub fn offer(&self, inode: &Inode, names: bool, mode: bool) -> Option<Release> {
        let mut state = inode.state.lock();
        let names = names && state.names;
        let mode = mode && state.mode == LeaseMode::Cached && state.readers == 0 && !state.surrendering;
        if names {
            self.inodes.end_names(inode.id, &mut state);
        }
        if mode {
            state.end_mode();
        }
        (names || mode).then(|| Release { names, mode, ..state.release(inode.id) })
    }

    fn answer_recall(self: &Arc<Self>, inode: &Arc<Inode>, recall: Recall) {
        let mut state = inode.state.lock();
        if recall.mode {
            let is_early = |state: &mut State| state.mode == LeaseMode::None && state.acquirers > 0;
            inode.changed.wait_while_until(&mut state, is_early, Instant::now() + GRACE);
            finish_merging(&mut state);
            let was_owner = state.owner.is_some();
            if self.surrender(inode, &mut state, AfterCommit::Release).is_err() {
                return;
            }
            if was_owner {
                state.yielded = Moment::now();
            }
        }
        state.serial = state.serial.max(recall.serial);
        state.unlinked |= recall.unlinked;
        if recall.names {
            self.inodes.end_names(inode.id, &mut state);
        }
        let release = if (!state.held || state.unlinked) && !state.is_in_use() {
            self.inodes.forget(inode, &mut state)
        } else {
            state.remember_until = inode.session.latest();
            Release { names: recall.names, mode: recall.mode, ..state.release(inode.id) }
        };
        self.inodes.watch(inode, &state);
        drop(state);
        inode.session.release(&[release]);
    }

    /// The session was silent past its lease, so others may have changed whatever it only read.
    fn expire_leases(&self, inode: &Inode) {
        let mut state = inode.state.lock();
        self.inodes.end_names(inode.id, &mut state);
        if state.mode.epoch().is_none() {
            state.end_mode();
        }
    }

    /// Meta no longer knows of any right of ours on the inode, nor `with_locks` of any lock.
    fn void(&self, inode: &Inode, with_locks: bool) {
        let mut state = inode.state.lock();
        if state.mode.epoch().is_some() || (with_locks && state.locks.holds_any()) {
            tracing::error!(inode = %inode.id, "{}; its open descriptors will fail", meta::Error::Revoked);
            state.faults.lose();
        }
        if state.owner.as_ref().is_some_and(|owner| owner.has_writes_at_risk())
            || state.shared.ranges.as_ref().is_some_and(|ranges| ranges.has_writes_at_risk())
        {
            state.faults.note_dropped_writes();
        }
        if state.mode.epoch().is_some() {
            // If it was only a lock that was lost, meta still counts us as a writer.
            let (session, release) = (inode.session.clone(), state.abandonment(inode.id));
            self.recalls.run(move || session.release(&[release]));
        }
        if with_locks {
            state.locks.clear_held();
        }
        self.inodes.end_names(inode.id, &mut state);
        state.end_mode();
        state.held = false;
        inode.changed.notify_all();
    }
}

impl LeaseHolder for Core {
    fn reclaim(
        &self,
        session: &Session,
        join: impl FnOnce(&[Claim], &[PendingAppend]) -> JoinResult,
    ) -> JoinResult {
        let inodes = self.inodes.of(session.volume);
        let claims = Vec::from_iter(inodes.iter().filter_map(|inode| inode.state.lock().claim(inode.id)));
        let mut appends = Vec::new();
        for inode in &inodes {
            appends.extend(inode.state.lock().pending_appends.unwritten(inode.id));
        }
        let (joined, sent) = join(&claims, &appends)?;
        // An earlier answer that told of an expiry may have been lost, so our own clock counts too.
        if joined.expired || !session.is_valid() {
            inodes.iter().for_each(|inode| self.expire_leases(inode));
        }
        for inode in joined.lost.iter().filter_map(|&id| self.inodes.get(id)) {
            self.void(&inode, joined.unlocked.contains(&inode.id));
        }
        Ok((joined, sent))
    }

    fn handle_notice(self: &Arc<Self>, session: &Arc<Session>, notice: Notice) {
        let (Notice::Recall(Recall { inode, .. })
        | Notice::QuerySize { inode, .. }
        | Notice::RecallRange { inode, .. }) = notice;
        let (core, inode) = (self.clone(), self.inodes.get_or_insert(inode, session));
        self.recalls.run(move || match notice {
            Notice::Recall(recall) => core.answer_recall(&inode, recall),
            Notice::RecallRange { first, end, .. } => {
                _ = core.publish(&inode, &mut inode.state.lock(), first..end)
            }
            Notice::QuerySize { serial, .. } => {
                let state = inode.state.lock();
                let is_newer =
                    state.owner.as_ref().is_some_and(|owner| !owner.has_failed) || state.leaving.is_some();
                let status = is_newer.then(|| (state.attributes.size, state.attributes.modified));
                drop(state);
                let _ = inode.session.call(Operation::ReportSize {
                    inode: inode.id,
                    query: serial,
                    size_and_time: status,
                });
            }
        });
    }

    fn end_session(&self, volume: VolumeId) {
        for inode in self.inodes.of(volume) {
            self.void(&inode, true);
            let mut state = inode.state.lock();
            if !std::mem::take(&mut state.pending_appends).is_empty() {
                state.faults.lose();
                state.faults.note_dropped_writes();
            }
        }
        self.inodes.name_filters.lock().forget(volume);
        self.inodes.forget_grafts(volume);
    }
}
