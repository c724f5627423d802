//! Background tasks: nothing stays dirty, leased or cached for longer than it should.

use std::sync::Arc;
use std::time::Duration;

use catena_os::thread;
use catena_types::Moment;
use catena_wire::conditions;
use catena_wire::meta::{self, AfterCommit, LeaseMode, Release, VolumeId};

use crate::client::{Core, RECALL_THREADS, TASK_THREADS};
use crate::inode::{Inode, State};

const INTERVAL: Duration = Duration::from_millis(250);
/// Writes that nobody syncs are made durable after this long.
const MAX_UNSYNCED_AGE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
enum Task {
    Sync,
    AwaitAppends,
    StepDown,
    LeaveSharing,
    Forget,
    WithdrawAsAppender,
    WithdrawAsWriter,
}

impl Core {
    pub fn run_maintenance(self: Arc<Self>) {
        while !self.sessions.is_stopped() {
            thread::sleep(INTERVAL);
            let now = Moment::now();
            self.compensate_for_stalls(now);
            self.tasks.grow_for_stuck_jobs(TASK_THREADS);
            self.recalls.grow_for_stuck_jobs(RECALL_THREADS);
            self.data.grow_for_stuck_jobs();
            self.inodes.invalidator.grow_for_stuck_jobs();
            self.drop_pages_of_expired_sessions();
            self.drop_outdated_caches();
            self.inodes.watched().into_iter().for_each(|inode| self.maintain_inode(inode, now));
            for file in self.handles.all() {
                let state = &mut file.inode.state.lock();
                self.data.record_finished_runs(&mut state.data, None, now);
                self.update_mapper_soon(&file.inode, state);
            }
            self.data.expire_unread(now);
            self.give_back(self.inodes.evict());
        }
        self.recalls.keep_threads(0);
        self.inodes.invalidator.release_threads();
    }

    /// Acts once on each session lease that is about to run out by this host's clock.
    fn drop_pages_of_expired_sessions(&self) {
        for session in self.sessions.all().iter().filter(|session| session.take_expiry()) {
            // A drop of modified pages keeps its thread until the host is back, so those come last.
            let mut inodes = self.inodes.of(session.volume);
            inodes.sort_by_cached_key(|inode| inode.state.lock().may_have_modified_pages());
            for inode in inodes {
                inode.state.lock().drop_pages(true);
                self.inodes.invalidator.mark_expired(inode.id);
            }
        }
    }

    fn maintain_inode(self: &Arc<Self>, inode: Arc<Inode>, now: Moment) {
        let mut state = inode.state.lock();
        state.save();
        if !state.needs_watching() {
            self.inodes.unwatch(inode.id);
        } else if !state.has_task && due_task(&state, now).is_some() {
            state.has_task = true;
            drop(state);
            let core = self.clone();
            self.tasks.run(move || core.do_task(&inode));
        }
    }

    /// A task that fails is due again. Dropped writes are no such failure: they are recorded for the handles.
    fn do_task(self: &Arc<Self>, inode: &Arc<Inode>) {
        let mut state = inode.state.lock();
        let outcome = match due_task(&state, Moment::now()) {
            Some(Task::Sync) => self.sync_and_tell_meta(inode, &mut state).map(|_| None),
            Some(Task::AwaitAppends) => self.await_appends(inode, &mut state).map(|_| None),
            Some(Task::StepDown) => self.step_down(inode, &mut state).map(|_| None),
            Some(Task::LeaveSharing) => self.give_up_mode(inode, &mut state, AfterCommit::Release).map(Some),
            Some(Task::Forget) => {
                Ok(inode.may_give_up_hold(&state).then(|| self.inodes.forget(inode, &mut state)))
            }
            Some(Task::WithdrawAsAppender) => self.withdraw_as_appender(inode, &mut state).map(|_| None),
            Some(Task::WithdrawAsWriter) => {
                inode.withdraw_as_writer(&mut state);
                Ok(None)
            }
            None => Ok(None),
        };
        state.has_task = false;
        drop(state);
        if !self.sessions.is_stopped() {
            let failure = format_args!("background work on inode {} fails", inode.id);
            inode
                .session
                .release(conditions::watch("client_task_fails", failure, outcome).flatten().as_slice());
        }
    }

    fn give_back(self: &Arc<Self>, mut releases: Vec<Release>) {
        releases.sort_unstable_by_key(|release| release.inode);
        let volume = |release: &Release| VolumeId::of(release.inode);
        for releases in releases.chunk_by(|one, other| volume(one) == volume(other)) {
            if let Ok(session) = self.session(volume(&releases[0])) {
                let releases = releases.to_vec();
                self.tasks.run(move || session.release(&releases));
            }
        }
    }
}

fn due_task(state: &State, now: Moment) -> Option<Task> {
    if state.is_giving_up_mode {
        return None;
    }
    // While a writer goes on appending, each reply tells it which earlier records are durable.
    if state.pending_appends.since().is_some_and(|since| now - since > INTERVAL) {
        return Some(Task::AwaitAppends);
    }
    if state.appenders.must_withdraw() {
        return Some(Task::WithdrawAsAppender);
    } else if state.must_withdraw_as_writer() {
        return Some(Task::WithdrawAsWriter);
    }
    match &state.owner {
        Some(owner) if state.writable_opens == 0 && now - owner.since > INTERVAL => Some(Task::StepDown),
        Some(owner) => owner
            .unsynced_since
            .or(owner.may_buffer_since)
            .filter(|&since| now - since > MAX_UNSYNCED_AGE)
            .map(|_| Task::Sync),
        None if state.is_shared() => {
            let is_in_use =
                state.shared_writers > 0 || (state.mode == LeaseMode::SharedRead && state.readers > 0);
            let is_idle = !is_in_use && now - state.shared.last_used > meta::SHARED_IDLE;
            let since = state.shared.ranges.as_ref().and_then(|ranges| ranges.held_since);
            let sync = since.filter(|&since| now - since > MAX_UNSYNCED_AGE).map(|_| Task::Sync);
            (is_idle || state.shared.in_doubt).then_some(Task::LeaveSharing).or(sync)
        }
        None => (state.unlinked && state.held && !state.is_in_use()).then_some(Task::Forget),
    }
}
