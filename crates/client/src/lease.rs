//! Getting leases from meta, and giving them back.
//!
//! Functions that take a [`Guard`] may unlock it while they wait, and return with it locked.

use std::sync::Arc;
use std::time::Duration;

use catena_os::collections::HashMap;
use catena_os::{clock, mpsc};
use catena_types::{FormatLevel, Moment};
use catena_wire::meta::{
    self, AfterCommit, Claim, InodeInfo, Lapse, LeaseMode, Notice, Operation, PendingAppend, Recall, Release,
    Reply, Unsynced, VolumeId, Want,
};

use crate::client::Core;
use crate::handle::table::OpenFile;
use crate::inode::{Guard, Inode, State};
use crate::session::{JoinResult, LeaseHolder, Session};
use crate::{Error, Result, interrupt};

/// How long a recall waits for a read's first attempt, or for a grant that it overtook. The read or the request could
/// simply be repeated, but under steady contention it would then never finish.
const GRACE: Duration = Duration::from_millis(50);
/// As [`GRACE`], for a read that has asked meta for the layout. Unless the answer is on its way, the wait is in vain.
const LOCATE_GRACE: Duration = Duration::from_millis(10);
/// As [`GRACE`], for an owner's write that is waiting for meta, which may have to commit first.
const MAX_RESUME_WAIT: Duration = Duration::from_secs(1);
/// How often a failed write is reported again. Meta answers a release before it is durable, so a failover can lose one.
const REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// How long a process that may be about to end waits for meta to take its read leases back.
const MAX_RELEASE_WAIT: Duration = Duration::from_secs(2);

impl Core {
    /// Returns once the state allows what is wanted, in a valid session.
    pub fn lease(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut Guard<'_>, want: Want) -> Result<()> {
        self.lease_to_buffer(inode, state, want, Unsynced::Nothing)
    }

    /// As [`Self::lease`]. If that makes this client the owner, meta needs no further commit to let it buffer `unsynced`.
    pub fn lease_to_buffer(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        want: Want,
        unsynced: Unsynced,
    ) -> Result<()> {
        loop {
            inode.wait_while(state, State::is_mode_ending)?;
            if !state.allows(want) {
                self.ask_for_lease(inode, state, want, unsynced)?;
            } else if inode.session.is_valid() {
                return Ok(());
            } else {
                Guard::unlocked(state, || inode.session.wait_until_valid())?;
            }
        }
    }

    /// Asks meta at most once for a lease that the state does not allow yet.
    pub fn ask_for_lease(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        want: Want,
        unsynced: Unsynced,
    ) -> Result<()> {
        if state.pages.truncates.is_at_meta {
            return inode.wait_while(state, |state| state.pages.truncates.is_at_meta);
        }
        let wants_no_sharing = matches!(want, Want::Own | Want::WriteBack | Want::Cache | Want::Map);
        let has_pages = state.pages.may_exist || self.inodes.invalidator.is_dropping(inode.id);
        // Meta turns a cached lease into ownership without recalling it, which spares the pages a drop.
        let keeps_pages = state.mode == LeaseMode::Cached
            && (has_pages || !state.write_backs.is_empty())
            && !matches!(want, Want::Name | Want::Status | Want::StatusIfHeard);
        let want = if keeps_pages && !wants_no_sharing { Want::Own } else { want };
        // Meta would recall a conflicting mode. Releasing it with the request saves that round trip.
        let is_in_the_way = (state.mode == LeaseMode::Cached && !keeps_pages)
            || (wants_no_sharing && state.is_shared())
            || state.owns_only_for_stores();
        let release =
            is_in_the_way.then(|| self.give_up_mode(inode, state, AfterCommit::Release)).transpose()?;
        self.acquire_to_buffer(inode, state, (want, unsynced), release).map(drop)
    }

    /// Asks meta once, unless the inode is a view that came in a page. The reply grants nothing if a recall has overtaken it, so the caller must check the state again.
    pub fn acquire(
        &self,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        want: Want,
        release: Option<Release>,
    ) -> Result<Box<InodeInfo>> {
        self.acquire_to_buffer(inode, state, (want, Unsynced::Nothing), release)
    }

    fn acquire_to_buffer(
        &self,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        (want, unsynced): (Want, Unsynced),
        release: Option<Release>,
    ) -> Result<Box<InodeInfo>> {
        if !state.held
            && let Some(info) = inode.load_view(state)
        {
            return Ok(Box::new(info));
        }
        self.ask_for_info(inode, state, Operation::Acquire { inode: inode.id, want, unsynced }, release)
    }

    /// As [`Self::acquire`], for any operation that is answered with an [`InodeInfo`].
    pub fn ask_for_info(
        &self,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        operation: Operation,
        release: Option<Release>,
    ) -> Result<Box<InodeInfo>> {
        let is_for_pages = matches!(operation, Operation::Acquire { want: Want::Cache | Want::Map, .. });
        state.acquirers += 1;
        let answer =
            Guard::unlocked(state, || inode.session.call_releasing(Vec::from_iter(release), operation));
        state.acquirers -= 1;
        inode.changed.notify_all();
        // `ESTALE` asks the kernel to resolve the path again, which it cannot do for an open file. `fstat` names no
        // handle, so we check for any open.
        let is_open = state.opens > state.opening;
        let answer = answer
            .map_err(|error| if is_open && !state.is_directory() { error.for_open_file() } else { error });
        let (Reply::InodeInfo(info), ticket) = answer? else { return Err(Error::unexpected_reply()) };
        if info.grant.is_some() {
            state.late_grants.record_arrival(info.serial, Moment::now());
        }
        if is_for_pages && info.grant.is_none() {
            // Another call has been granted the ownership. Its reply is older, and would be ignored after this one.
            inode.changed.wait_while_for(state, |state| state.owner.is_none() && state.acquirers > 0, GRACE);
        } else {
            self.apply_info(inode, state, &info, ticket.sent);
        }
        Ok(info)
    }

    pub fn apply_info(&self, inode: &Arc<Inode>, state: &mut State, info: &InodeInfo, sent: Moment) -> bool {
        let is_applied = state.apply_info(info, sent, inode.session.floor());
        self.inodes.watch(inode, state);
        is_applied
    }

    /// Stops using the lease mode, and publishes what was written under it. For an owner, `then` says which lease
    /// remains. Write failures are recorded for the handles to report. Returns the release to send to meta.
    pub fn give_up_mode(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        then: AfterCommit,
    ) -> Result<Release> {
        self.after_dropping_pages(inode, state, |state| self.give_up_mode_at_once(inode, state, then))
    }

    /// As [`Self::give_up_mode`], but does not wait for the file's pages to be dropped.
    pub fn give_up_mode_at_once(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        then: AfterCommit,
    ) -> Result<Release> {
        inode.wait_while(state, |state| state.is_giving_up_mode)?;
        state.is_giving_up_mode = true;
        inode.changed.notify_all();
        let mut outcome = self.flush_and_end_mode(inode, state, then);
        // A failed write may have returned meanwhile, so no later call may use this mode.
        if outcome.is_err() && state.shared.in_doubt {
            outcome = interrupt::shielded(|| self.flush_and_end_mode(inode, state, then));
        }
        state.is_giving_up_mode = false;
        inode.changed.notify_all();
        outcome.map(|()| Release { mode: true, ..state.release(inode.id) })
    }

    fn flush_and_end_mode(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        then: AfterCommit,
    ) -> Result<()> {
        await_shared_writers(inode, state)?;
        // The next reader's grant must tell of them.
        if state.has_refused_stores() {
            self.update_loss_at_meta(inode, state);
        }
        let began = clock::now();
        inode.changed.wait_while_until(state, |state| state.readers > 0, began + LOCATE_GRACE);
        // Meta may be keeping a reader's request for the layout waiting until this mode has been released.
        inode.changed.wait_while_until(state, |state| state.readers > state.locating_readers, began + GRACE);
        inode.wait_while(state, |state| {
            state.readers > state.locating_readers && Moment::now() < state.readers_awaited_until
        })?;
        if state.owner.is_some() {
            return self.give_up_ownership(inode, state, then);
        }
        self.publish_ranges(inode, state, 0..u64::MAX)?;
        // The mode ends before meta is told, or a join would claim it and hear that it was revoked.
        let is_in_doubt = state.shared.in_doubt;
        state.end_mode();
        if is_in_doubt {
            // Meta must fence the file, so this release must reach it before any ordinary release.
            let release = state.abandoning_release(inode.id);
            Guard::unlocked(state, || inode.session.release(&[release]));
        }
        Ok(())
    }

    /// Before a call of our own that would make meta recall them, drops the names lease or a cached mode that is not in
    /// use. Returns the release to send with that call.
    pub fn release_early(&self, inode: &Inode, names: bool, mode: bool) -> Option<Release> {
        let mut state = inode.state.lock();
        let names = names && state.names;
        let mode = mode && state.mode == LeaseMode::Cached && state.readers == 0 && !state.is_giving_up_mode;
        if names {
            self.inodes.end_names(inode.id, &mut state);
        }
        if mode {
            state.end_mode();
        }
        (names || mode).then(|| Release { names, mode, ..state.release(inode.id) })
    }

    /// Gives up the names and the cached modes that no call is using. Meta is not awaited for long: it can also recall them.
    pub fn give_read_leases_back(&self) {
        let (sending, all_sent) = mpsc::sync_channel::<()>(1);
        for session in self.sessions.all() {
            let inodes = self.inodes.of(session.volume).into_iter();
            let is_known = |inode: &Arc<Inode>| !inode.state.lock().is_unknown_to_meta();
            let releases =
                Vec::from_iter(inodes.filter(is_known).filter_map(|it| self.release_early(&it, true, true)));
            let sending = sending.clone();
            self.recalls.run(move || {
                session.release(&releases);
                drop(sending);
            });
        }
        drop(sending);
        let _ = all_sent.recv_timeout(MAX_RELEASE_WAIT);
    }

    fn answer_recall(self: &Arc<Self>, inode: &Arc<Inode>, mut recall: Recall) {
        let mut state = inode.state.lock();
        if recall.mode {
            if !recall.may_stay_cached {
                inode.await_release(&mut state);
            }
            await_overtaken_grant(inode, &mut state, recall);
            // Without the ownership that is being recalled, the pages would be dropped for a mere reader.
            let is_becoming_owner = |state: &mut State| {
                let awaits_grant =
                    state.mode == LeaseMode::Cached && state.acquirers > 0 && state.serial < recall.serial;
                recall.may_stay_cached && (awaits_grant || state.pages.are_staying)
            };
            inode.changed.wait_while_until(&mut state, is_becoming_owner, clock::now() + MAX_RESUME_WAIT);
            let is_resuming = |state: &mut State| state.resuming_writers > 0;
            inode.changed.wait_while_until(&mut state, is_resuming, clock::now() + MAX_RESUME_WAIT);
            recall.mode = !(recall.may_stay_cached && self.share_pages(inode, &mut state));
            let outcome =
                if recall.mode { self.give_up_mode_after_keepers(inode, &mut state) } else { Ok(()) };
            inode.changed.notify_all();
            if outcome.is_err() {
                return;
            }
        }
        let release = self.finish_recall(inode, &mut state, recall);
        // The stores were made before the call that wants the lease, so they must be applied before it too.
        let has_stores = recall.mode && !state.write_backs.is_empty();
        if has_stores && self.acquire(inode, &mut state, Want::WriteBack, Some(release)).is_ok() {
            let _ = self.apply_write_backs(inode, &mut state);
            return;
        }
        drop(state);
        inode.session.release(&[release]);
    }

    /// Call once the mode has ended, if that was recalled. Returns the answer.
    fn finish_recall(&self, inode: &Arc<Inode>, state: &mut State, recall: Recall) -> Release {
        state.serial = state.serial.max(recall.serial);
        state.unlinked |= recall.unlinked;
        if recall.names {
            self.inodes.end_names(inode.id, state);
        }
        let release = if (!state.held || state.unlinked) && inode.may_give_up_hold(state) {
            self.inodes.forget(inode, state)
        } else {
            state.remember_until = inode.session.latest();
            Release { names: recall.names, mode: recall.mode, ..state.release(inode.id) }
        };
        self.inodes.watch(inode, state);
        release
    }

    /// The session has expired, so other hosts may have changed what this client cached. Write modes stay: meta lists
    /// the lost ones in its reply to the join.
    fn expire_leases(&self, inode: &Inode) {
        let mut state = inode.state.lock();
        state.following.record_expiry();
        state.stores.mapper.record_expiry();
        state.appenders.record_hold_ended();
        state.writer_reports.record_hold_ended();
        state.long_writes.record_hold_ended();
        state.execution.record_hold_ended();
        self.inodes.end_names(inode.id, &mut state);
        if state.mode.epoch().is_none() {
            state.end_mode();
        }
        // Meta may have given its room on the drives to others.
        state.owner.iter_mut().for_each(|owner| owner.quota_grant = 0);
        state.shared.must_reserve = matches!(state.mode, LeaseMode::SharedWrite(_));
    }

    /// Drops every lease on the inode, because meta has revoked them. `with_locks` says that the locks are lost too.
    /// `lapse` is meta's account of a write lease that it has taken.
    fn revoke_leases(&self, inode: &Inode, with_locks: bool, lapse: Option<Lapse>) {
        let mut state = inode.state.lock();
        let has_lost_lock = with_locks && state.locks.holds_any();
        state.record_lapse(lapse, self.handles.newest());
        if has_lost_lock || state.is_failed_by_lapse() {
            tracing::error!(inode = %inode.id, "{}; its open descriptors will fail", meta::Error::Revoked);
            state.errors.lose();
        }
        if state.has_buffered_writes_at_risk() {
            state.record_dropped_writes();
        }
        if state.mode.epoch().is_some() {
            state.overtake_stores();
        }
        if state.mode.epoch().is_some() && lapse.is_none() {
            // If it was only a lock that was lost, meta still counts us as a writer.
            let (session, release) = (inode.session.clone(), state.abandoning_release(inode.id));
            self.recalls.run(move || session.release(&[release]));
        }
        if with_locks {
            self.record_lost_locks(&mut state);
        }
        self.inodes.end_names(inode.id, &mut state);
        state.end_mode();
        state.held = false;
        state.appenders.record_hold_ended();
        state.writer_reports.record_hold_ended();
        state.long_writes.record_hold_ended();
        state.execution.record_hold_ended();
        state.following.record_expiry();
        state.save_all();
        inode.changed.notify_all();
    }
}

/// Lets the call that has asked for the recalled mode use it once. See [`crate::late_grants`].
fn await_overtaken_grant(inode: &Inode, state: &mut Guard<'_>, recall: Recall) {
    let began = Moment::now();
    while state.mode == LeaseMode::None && state.acquirers > 0 {
        let left = GRACE.max(state.late_grants.patience()).saturating_sub(Moment::now() - began);
        if left.is_zero() {
            return state.late_grants.record_vain_wait(recall.serial, began);
        }
        inode.changed.wait_for(state, left);
    }
}

/// Waits for the calls that keep a shared mode in use. They may be waiting at meta, even through other hosts' calls,
/// for the reservation or the range lease of a write that has failed. So meta is told of a failure first. It then taints
/// the file, and refuses those calls.
fn await_shared_writers(inode: &Inode, state: &mut Guard<'_>) -> Result<()> {
    let mut report_at = Moment::ZERO;
    loop {
        let is_report_due = |state: &State| state.shared.in_doubt && Moment::now() >= report_at;
        inode.wait_while(state, |state| state.shared_writers > 0 && !is_report_due(state))?;
        if state.shared_writers == 0 {
            return Ok(());
        }
        let report = Release { abandon: true, ..state.release(inode.id) };
        Guard::unlocked(state, || inode.session.release(&[report]));
        report_at = Moment::now() + REPORT_INTERVAL;
    }
}

impl LeaseHolder for Core {
    fn format_level(&self) -> FormatLevel {
        self.io.chunks.format_level()
    }

    fn reclaim(
        &self,
        session: &Session,
        join: impl FnOnce(&[Claim], &[PendingAppend]) -> JoinResult,
    ) -> JoinResult {
        let inodes = self.inodes.of(session.volume);
        let claims = Vec::from_iter(inodes.iter().filter_map(|inode| inode.state.lock().claim(inode.id)));
        let mut appends = Vec::new();
        for inode in &inodes {
            appends.extend(inode.state.lock().pending_appends.for_join(inode.id));
        }
        let (joined, sent) = join(&claims, &appends)?;
        inodes.iter().for_each(|inode| inode.state.lock().stores.were_dropped_by_crash = false);
        // An earlier reply that reported an expiry may have been lost, so our own clock counts too.
        if joined.expired || !session.is_valid() {
            inodes.iter().for_each(|inode| self.expire_leases(inode));
        }
        for inode in joined.overtaken.iter().filter_map(|&id| self.inodes.get(id)) {
            inode.state.lock().overtake_stores();
        }
        let lapses = HashMap::<_, _>::from_iter(joined.lapses.iter().map(|&lapse| (lapse.inode, lapse)));
        for inode in joined.lost.iter().filter_map(|&id| self.inodes.get(id)) {
            self.revoke_leases(&inode, joined.unlocked.contains(&inode.id), lapses.get(&inode.id).copied());
        }
        Ok((joined, sent))
    }

    fn handle_notice(self: &Arc<Self>, session: &Arc<Session>, notice: Notice) {
        let (Notice::Recall(Recall { inode, .. })
        | Notice::QuerySize { inode, .. }
        | Notice::QueryLocks { inode, .. }
        | Notice::QueryOpens { inode, .. }
        | Notice::SizeChanged { inode, .. }
        | Notice::RecallRange { inode, .. }) = notice;
        let (core, inode) = (self.clone(), self.inodes.get_or_insert(inode, session));
        let may_be_inherited = matches!(notice, Notice::SizeChanged { published_size: None, .. });
        let unanswered = may_be_inherited.then(|| session.first_notices.begin_answer());
        self.recalls.run(move || match notice {
            Notice::Recall(recall) => core.answer_recall(&inode, recall),
            Notice::RecallRange { first, end, .. } => core.answer_range_recall(&inode, first..end),
            Notice::QueryLocks { serial, .. } => _ = core.confirm_locks(&inode, serial),
            Notice::QueryOpens { serial, purpose, .. } => core.report_opens(&inode, serial, purpose),
            Notice::SizeChanged { serial, buffered_size, published_size, was_cut, .. } => {
                core.answer_size_notice(&inode, serial, (published_size, buffered_size), was_cut);
                drop(unanswered);
            }
            Notice::QuerySize { serial, .. } => {
                inode.state.lock().following.record_query(serial);
                let Ok(status) = core.status_for_others(&inode) else { return };
                // The asker is about to show a size that this host's own kernel may lack, so meta must know that it follows.
                let release = Some(inode.state.lock().release(inode.id)).filter(|it| it.follows);
                let report = Operation::ReportSize { inode: inode.id, query: serial, size_and_time: status };
                let _ = inode.session.call_releasing(Vec::from_iter(release), report);
            }
        });
    }

    fn obey_at_once(&self, session: &Arc<Session>, recall: Recall) -> Option<Release> {
        let inode = self.inodes.get_or_insert(recall.inode, session);
        let mut state = inode.state.try_lock()?;
        if recall.mode {
            // Only a file's mode covers reads in progress, pages or writes.
            if !state.is_directory() || state.is_giving_up_mode {
                return None;
            }
            state.end_mode();
        }
        Some(self.finish_recall(&inode, &mut state, recall))
    }

    fn send_releases(&self, session: &Arc<Session>, releases: Vec<Release>) {
        let session = session.clone();
        self.recalls.run(move || session.release(&releases));
    }

    fn fail_writers(&self, volume: VolumeId) {
        let is_writer = |file: &Arc<OpenFile>| file.options.write && file.inode.session.volume == volume;
        for file in self.handles.all().into_iter().filter(is_writer) {
            let mut state = file.inode.state.lock();
            state
                .errors
                .fail(crate::Error::io("the volume was restored from a backup while this file was open"));
            state.save();
        }
    }

    fn end_session(&self, volume: VolumeId) {
        for inode in self.inodes.of(volume) {
            self.revoke_leases(&inode, true, None);
            let mut state = inode.state.lock();
            state.overtake_stores();
            if !std::mem::take(&mut state.pending_appends).is_empty() {
                state.errors.lose();
                state.record_dropped_writes();
                state.save();
            }
        }
        self.inodes.name_filters.lock().forget(volume);
        self.inodes.forget_grafts(volume);
    }
}
