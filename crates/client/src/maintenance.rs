//! Background tasks: nothing stays dirty, leased or cached for longer than it should.

use std::sync::Arc;
use std::time::Duration;

use catena_os::thread;
use catena_types::{Feature, Moment};
use catena_wire::conditions;
use catena_wire::meta::{self, AfterCommit, LeaseMode, Release, Unsynced, VolumeId};

use crate::client::{Core, RECALL_THREADS, TASK_THREADS};
use crate::inode::{Inode, State};
use crate::names::tree_lease::MAX_UNUSED_AGE;

const INTERVAL: Duration = Duration::from_millis(250);
/// The more files are open, the less often they are searched for runs of reads that have ended, and for inodes
/// to evict.
const SURVEY_INTERVAL_PER_FILE: Duration = Duration::from_millis(1);
const MAX_SURVEY_INTERVAL: Duration = Duration::from_secs(2);
/// Writes that nobody syncs are made durable after this long.
const MAX_UNSYNCED_AGE: Duration = Duration::from_secs(5);
/// The same for a few small writes, such as the last lines of a log. With the
/// [`INTERVAL`], that leaves 150 ms of half a second for the drives.
const MAX_UNSYNCED_AGE_IF_SMALL: Duration = Duration::from_millis(100);
/// An owner whose writes are all durable tells meta so after this long. Until then its next write need not ask meta, but its
/// death would be reported as a loss.
const MAX_IDLE_AGE: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy)]
enum Task {
    Sync,
    SyncKeepingBuffering,
    CommitSmallWrites,
    AwaitAppends,
    StepDown,
    LeaveSharing,
    Forget,
    WithdrawInterest,
    DeclareInterest,
}

impl Core {
    pub fn run_maintenance(self: Arc<Self>) {
        let [mut last_survey, mut next_survey, mut next_eviction] = [Moment::ZERO; 3];
        let mut next_search_of_pages = Moment::now() + MAX_UNUSED_AGE;
        while !self.sessions.is_stopped() {
            thread::sleep(INTERVAL);
            let now = Moment::now();
            self.sessions.all().iter().for_each(|session| session.extend_if_due(&self.io.chunks));
            self.compensate_for_stalls(now);
            self.tasks.grow_for_stuck_jobs(TASK_THREADS);
            self.recalls.grow_for_stuck_jobs(RECALL_THREADS);
            self.data.grow_for_stuck_jobs();
            self.inodes.invalidator.grow_for_stuck_jobs();
            self.drop_pages_of_expired_sessions();
            self.inodes.watched().into_iter().for_each(|inode| self.maintain_inode(inode, now));
            if now >= next_survey && self.data.has_runs_ending_after(last_survey) {
                let files = self.handles.all();
                for file in &files {
                    self.data.record_finished_runs(&mut file.inode.state.lock().data, None, now);
                }
                last_survey = now;
                next_survey = now + survey_interval(files.len());
            }
            self.data.expire_unread(now);
            if now >= next_search_of_pages {
                self.sessions.all().iter().for_each(|session| self.find_unused_pages(session));
                next_search_of_pages = now + MAX_UNUSED_AGE;
            }
            self.sessions.all().iter().for_each(|session| self.return_pages(session));
            if now >= next_eviction {
                self.give_back(self.inodes.evict());
                next_eviction = now + survey_interval(self.handles.count());
            }
        }
    }

    /// Acts once on each session lease that is about to run out by this host's clock.
    fn drop_pages_of_expired_sessions(&self) {
        for session in self.sessions.all().iter().filter(|session| session.take_expiry()) {
            self.inodes.of(session.volume).iter().for_each(|inode| inode.state.lock().drop_pages(true));
        }
    }

    fn maintain_inode(self: &Arc<Self>, inode: Arc<Inode>, now: Moment) {
        let mut state = inode.state.lock();
        state.save();
        if !state.needs_watching() {
            self.inodes.unwatch(inode.id);
        } else if !state.has_task && due_task(self, &inode, &state, now).is_some() {
            state.has_task = true;
            drop(state);
            let core = self.clone();
            self.tasks.run(move || core.do_task(&inode));
        }
    }

    /// A task that fails is due again. Dropped writes are no such failure: they are recorded for the handles.
    fn do_task(self: &Arc<Self>, inode: &Arc<Inode>) {
        let mut state = inode.state.lock();
        let outcome = match due_task(self, inode, &state, Moment::now()) {
            Some(Task::Sync) => self.sync_and_tell_meta(inode, &mut state).map(|_| None),
            Some(Task::SyncKeepingBuffering) => self.sync_keeping_buffering(inode, &mut state).map(|_| None),
            Some(Task::CommitSmallWrites) => self.commit_small_writes(inode, &mut state).map(|_| None),
            Some(Task::AwaitAppends) => self.await_appends(inode, &mut state).map(|_| None),
            Some(Task::StepDown) => self.step_down(inode, &mut state).map(|_| None),
            Some(Task::LeaveSharing) => self.give_up_mode(inode, &mut state, AfterCommit::Release).map(Some),
            Some(Task::Forget) => Ok(Some(self.inodes.forget(inode, &mut state))),
            Some(Task::WithdrawInterest) => {
                inode.withdraw_interest(&mut state);
                Ok(None)
            }
            Some(Task::DeclareInterest) => inode.declare_interest(&mut state).map(|_| None),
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

fn survey_interval(open_files: usize) -> Duration {
    MAX_SURVEY_INTERVAL.min(SURVEY_INTERVAL_PER_FILE * open_files as u32)
}

fn due_task(core: &Core, inode: &Inode, state: &State, now: Moment) -> Option<Task> {
    if state.is_giving_up_mode {
        return None;
    }
    // While a writer goes on appending, each reply tells it which earlier records are durable.
    if state.pending_appends.since().is_some_and(|since| now - since > INTERVAL) {
        return Some(Task::AwaitAppends);
    }
    if state.must_withdraw_interest() {
        return Some(Task::WithdrawInterest);
    } else if state.has_outlived_close(now) {
        return Some(Task::DeclareInterest);
    }
    match &state.owner {
        Some(owner)
            if state.writable_opens == 0 && now - owner.since.max(state.reopened.last_close) > INTERVAL =>
        {
            Some(Task::StepDown)
        }
        Some(owner)
            if owner.durable_changes == owner.changes
                && owner.unsynced_since.is_some_and(|since| now - since > MAX_IDLE_AGE) =>
        {
            Some(Task::Sync)
        }
        Some(owner)
            if owner.unsynced_since.is_some_and(|since| now - since > MAX_UNSYNCED_AGE_IF_SMALL)
                && core.may_commit_small_writes(owner) =>
        {
            Some(Task::CommitSmallWrites)
        }
        Some(owner) => owner
            .unsynced_since
            .or(owner.may_buffer_since)
            .filter(|&since| now - since > MAX_UNSYNCED_AGE)
            .and_then(|_| {
                let is_writing = (now - owner.last_written < MAX_IDLE_AGE || !inode.session.has_leader())
                    && owner.may_buffer > Unsynced::Nothing
                    && core.io.chunks.format_level().allows(Feature::QuickLogs);
                if is_writing {
                    owner.has_changes().then_some(Task::SyncKeepingBuffering)
                } else {
                    Some(Task::Sync)
                }
            }),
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
