//! A write's life at one replica, from its stage to its acknowledgement.
//!
//! Each replica is responsible for the next hop alone: it probes its successor until that answers, and
//! resends the bytes if they never arrived. A new chain version changes only who the successor is.

use std::cmp::Ordering;
use std::time::Duration;

use catena_types::sabotage::Bug;
use catena_types::{ChunkId, ChunkState, Moment, Patch, Payload, Refusal, Version};

use crate::head::carries;
use crate::read::WaitingRead;
use crate::replica::Step;
use crate::{Action, Envelope, Message, Replica, Stage, TICK, Ticket};

const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// A checkpoint's large writes normally queue for longer than `PROBE_INTERVAL`, and their probes would outnumber all
/// other messages. While the successor answers, large writes are probed at this interval instead.
const BULK_PROBE_INTERVAL: Duration = Duration::from_millis(300);
const MIN_BULK_BYTES: u32 = 1 << 20;
/// Probes overtake bytes that are merely queued, so `Missing` is believed only after this long.
const RESEND_AFTER: Duration = Duration::from_millis(400);
const ORPHAN_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// A version of a chunk that is staged here and not yet committed here.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Pending {
    pub state: ChunkState,
    /// What is needed to forward the write. A write without it is an *orphan*: it is left over from before a restart or
    /// an eviction, and may or may not have been committed. A chain's only member verifies and commits its orphans. A joiner asks a
    /// member about each of its own, and commits or replaces it.
    body: Option<Body>,
    durable: bool,
    /// Everyone before this replica holds it durably.
    commit_arrived: bool,
    /// This replica has passed the commit on, or may have, so the version may be committed further down the chain.
    commit_passed: bool,
    aborting: bool,
    /// An [`Action::CheckOrphan`] is outstanding. The version does not count as durable meanwhile.
    is_being_checked: bool,
    pub check_again_at: Option<Moment>,
    pub writer: Option<Ticket>,
    pub readers: Vec<WaitingRead>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Body {
    base: Option<Version>,
    deleted_at: Option<Version>,
    patch: Patch,
    payload: Payload,
    probe_at: Moment,
    resend_at: Moment,
}

impl Pending {
    pub fn recovered(state: ChunkState) -> Self {
        Self {
            state,
            body: None,
            durable: true,
            commit_arrived: false,
            commit_passed: !Bug::CleanAfterRestart.is_on(),
            aborting: false,
            is_being_checked: false,
            check_again_at: None,
            writer: None,
            readers: Vec::new(),
        }
    }

    pub fn make_orphan(&mut self) {
        self.body = None;
        self.commit_passed = true;
    }

    /// Whether this version is left over from before a restart or an eviction. See [`Self::body`].
    pub fn is_orphan(&self) -> bool {
        self.body.is_none()
    }

    /// An orphan that the disk is not working on.
    pub fn is_idle_orphan(&self) -> bool {
        self.is_orphan() && self.durable && !self.aborting
    }

    pub fn has_passed_commit_early(&self) -> bool {
        !self.is_orphan() && self.commit_passed && !(self.durable && self.commit_arrived)
    }

    pub fn is_dirty(&self) -> bool {
        self.commit_passed && !self.aborting
    }
}

fn probe_interval(patch: Patch, silence: Duration) -> Duration {
    let waits_longer = patch.length >= MIN_BULK_BYTES && silence <= BULK_PROBE_INTERVAL + TICK;
    if waits_longer { BULK_PROBE_INTERVAL } else { PROBE_INTERVAL }
}

/// What this replica knows of a version that a message from its predecessor names.
enum VersionState {
    Pending,
    Committed,
    Refused,
    /// Committed or aborted long enough ago that no earlier member still has it pending.
    Superseded,
    Unknown,
}

impl Replica {
    /// Writes a version to the disk and sends it on, both at once. Room has been reserved.
    pub(crate) fn begin(&mut self, step: &mut Step, stage: Stage, payload: Payload, writer: Option<Ticket>) {
        let Stage { chunk, state, base, deleted_at, patch, .. } = stage;
        let commit_arrived = self.is_head() || self.per_version.early_commits.remove(&state.version);
        let body = Body {
            base,
            deleted_at,
            patch,
            payload: payload.clone(),
            probe_at: step.now + probe_interval(patch, Duration::ZERO),
            resend_at: step.now,
        };
        let pending = Pending {
            body: Some(body),
            durable: false,
            commit_arrived,
            commit_passed: false,
            writer,
            ..Pending::recovered(state.clone())
        };
        assert!(self.pending.insert(chunk, pending).is_none(), "one write at a time for each chunk");
        self.send_stage(step, chunk);
        step.actions.push(Action::Stage { chunk, state, patch, payload });
    }

    /// Whether the message only moves a pending write on, so that its step reads nothing from the index.
    pub fn takes_from_memory(&self, envelope: &Envelope) -> bool {
        let (Message::Commit { chunk, version } | Message::Ack { chunk, version }) = envelope.message else {
            return false;
        };
        let is_plain = |pending: &Pending| {
            pending.state.version == version && !pending.is_orphan() && pending.readers.is_empty()
        };
        self.queue.is_empty()
            && self.per_version.join.is_none()
            && self.pending.get(&chunk).is_some_and(is_plain)
    }

    pub(crate) fn on_stage(&mut self, step: &mut Step, stage: Stage, payload: Payload) {
        let (chunk, version) = (stage.chunk, stage.state.version);
        self.forget_below(stage.settled_below);
        if !carries(stage.patch, &payload) || !self.check_is_new(step, chunk, version) {
            return;
        }
        let local = step.index.state(chunk);
        local.iter().for_each(|before| self.earlier_writers.record(chunk, before, &stage.state));
        let own = local.as_ref().map(|state| state.version);
        let has_base = local.filter(|state| !state.deleted).map(|state| state.version) == stage.base;
        if self.per_version.join.is_some() {
            if self.is_being_copied(chunk)
                || !(has_base || stage.patch.keep == 0 || Bug::PatchWithoutBase.is_on())
            {
                return self.hold_for_copy(stage, payload);
            }
        } else if !has_base || self.pending.contains_key(&chunk) || self.installing.contains(&chunk) {
            self.per_version.broken = true;
            self.per_version.is_ahead |= !has_base && self.is_ahead_of_predecessors(own, &stage);
            return;
        }
        if step.index.reserve(chunk, stage.patch) {
            self.begin(step, stage, payload, None);
        } else if self.is_member() {
            self.report_no_space(step, chunk, version);
        } else {
            // The write may have been committed before this joiner went live, so it cannot be undone.
            self.per_version.broken = true;
        }
    }

    /// Whether it is the earlier members that have lost a write, if they disagree with this one about a write's base. A drive
    /// can lose a version but cannot invent one, so the newer is right. If they have none, they may have purged a tombstone
    /// that this member has lost, and are believed only if there are two of them.
    fn is_ahead_of_predecessors(&self, own: Option<Version>, stage: &Stage) -> bool {
        let theirs = stage.base.or(stage.deleted_at);
        own > theirs && (theirs.is_some() || self.predecessor() == self.chain.head())
    }

    pub(crate) fn on_commit(&mut self, step: &mut Step, chunk: ChunkId, version: Version) {
        if self.check_is_new(step, chunk, version) {
            self.per_version.early_commits.insert(version);
        } else if let Some(pending) = self.pending_at(chunk, version) {
            pending.commit_arrived = true;
            self.advance(step, chunk);
        }
    }

    pub(crate) fn on_probe(&mut self, step: &mut Step, chunk: ChunkId, version: Version, commit: bool) {
        let reply = match self.version_state(step, chunk, version) {
            VersionState::Committed => Message::Ack { chunk, version },
            VersionState::Refused => Message::NoSpace { chunk, version },
            VersionState::Unknown if !self.is_holding(chunk, version) => Message::Missing { chunk, version },
            VersionState::Unknown | VersionState::Pending | VersionState::Superseded => Message::Working,
        };
        self.send(step, self.predecessor(), reply);
        if commit {
            self.on_commit(step, chunk, version);
        }
    }

    pub(crate) fn on_ack(&mut self, step: &mut Step, chunk: ChunkId, version: Version) {
        if self.pending_at(chunk, version).is_some_and(|pending| pending.durable && !pending.aborting) {
            self.commit(step, chunk);
        }
    }

    pub(crate) fn on_no_space(&mut self, step: &mut Step, chunk: ChunkId, version: Version) {
        if let Some(pending) = self.pending_at(chunk, version).filter(|pending| !pending.aborting) {
            pending.aborting = true;
            if pending.durable {
                step.actions.push(Action::Abort { chunk, version });
            }
        }
    }

    pub(crate) fn on_missing(&mut self, step: &mut Step, chunk: ChunkId, version: Version) {
        let pending = self.pending_at(chunk, version).filter(|pending| !pending.aborting);
        if pending.and_then(|pending| pending.body.as_ref()).is_some_and(|body| step.now >= body.resend_at) {
            self.send_stage(step, chunk);
        }
    }

    pub(crate) fn staged(&mut self, step: &mut Step, chunk: ChunkId) {
        let pending = self.pending.get_mut(&chunk).expect("a write stays pending until it is durable");
        pending.durable = true;
        let has_passed_check = std::mem::take(&mut pending.is_being_checked);
        if pending.aborting {
            step.actions.push(Action::Abort { chunk, version: pending.state.version });
        } else if has_passed_check && step.now >= self.lease_until {
            // The chain may have gone on without this replica, whose commit would then pass for a lost write.
            self.undecided(step, chunk);
        } else if has_passed_check && self.is_member() && !self.is_frozen() {
            self.commit(step, chunk);
        } else {
            self.advance(step, chunk);
        }
    }

    pub(crate) fn undecided(&mut self, step: &mut Step, chunk: ChunkId) {
        let orphan = self.pending.get_mut(&chunk).expect("an orphan stays pending while it is checked");
        (orphan.durable, orphan.is_being_checked) = (true, false);
        orphan.check_again_at = Some(step.now + ORPHAN_CHECK_INTERVAL);
    }

    pub(crate) fn repeat_orphan_checks(&mut self, step: &mut Step) {
        let take_due =
            |(&chunk, it): (_, &mut Pending)| it.check_again_at.take_if(|at| *at <= step.now).map(|_| chunk);
        for chunk in Vec::from_iter(self.pending.iter_mut().filter_map(take_due)) {
            self.advance(step, chunk);
        }
    }

    pub(crate) fn aborted(&mut self, step: &mut Step, chunk: ChunkId) {
        let pending = self.pending.remove(&chunk).expect("a write stays pending until it is dropped");
        if !pending.is_orphan() {
            self.report_no_space(step, chunk, pending.state.version);
        }
        if let Some(ticket) = pending.writer {
            step.refuse(ticket, Refusal::NoSpace);
        }
        self.release_readers(step, chunk, pending.readers);
        self.admit(step);
    }

    /// Offers everything pending to the successor of a new chain version.
    pub(crate) fn roll_forward(&mut self, step: &mut Step) {
        let is_head = self.is_head();
        for pending in self.pending.values_mut() {
            pending.commit_arrived |= is_head;
            if let Some(body) = &mut pending.body {
                (body.probe_at, body.resend_at) = (step.now, step.now);
            }
        }
        for chunk in self.pending.keys().copied().collect::<Vec<_>>() {
            self.advance(step, chunk);
        }
        self.probe_overdue(step);
    }

    pub(crate) fn probe_overdue(&mut self, step: &mut Step) {
        let Some(successor) = self.successor().filter(|_| !self.is_frozen()) else { return };
        let mut probes = Vec::new();
        let (mut is_waiting, silence) = (false, TICK * self.per_version.unanswered_ticks);
        for (&chunk, pending) in self.pending.iter_mut().filter(|(_, pending)| !pending.aborting) {
            let Some(body) = &mut pending.body else { continue };
            is_waiting = true;
            if step.now >= body.probe_at {
                body.probe_at = step.now + probe_interval(body.patch, silence);
                probes.push(Message::Probe {
                    chunk,
                    version: pending.state.version,
                    commit: pending.commit_passed,
                });
            }
        }
        self.per_version.unanswered_ticks =
            if is_waiting { self.per_version.unanswered_ticks.saturating_add(1) } else { 0 };
        for probe in probes {
            self.send(step, successor, probe);
        }
    }

    /// Lets the commit pass, if it has arrived and the version is durable.
    pub(crate) fn advance(&mut self, step: &mut Step, chunk: ChunkId) {
        if self.is_frozen() || self.installing.contains(&chunk) {
            return;
        }
        let (successor, is_member) = (self.successor(), self.is_member());
        let Some(pending) = self.pending.get_mut(&chunk) else { return };
        let durable =
            pending.durable || (Bug::CommitBeforeSync.is_on() && successor.is_some() && !pending.is_orphan());
        if !durable || !pending.commit_arrived || pending.aborting {
            return;
        }
        if pending.is_orphan() {
            // An orphan has no bytes to send on. A joiner gets this replica's list of chunks only after all orphans are
            // resolved, so it will copy this version then.
            if is_member && Bug::OrphanCommittedUnread.is_on() {
                self.commit(step, chunk);
            } else if is_member {
                (pending.durable, pending.is_being_checked) = (false, true);
                step.actions.push(Action::CheckOrphan { chunk, version: pending.state.version });
            }
        } else if successor.is_none() {
            self.commit(step, chunk);
        } else if !std::mem::replace(&mut pending.commit_passed, true) {
            let version = pending.state.version;
            if let Some(ticket) = pending.writer.take_if(|_| Bug::EarlyAcknowledgement.is_on()) {
                step.actions.push(Action::Written { ticket, version });
            }
            self.send(step, successor, Message::Commit { chunk, version });
        }
    }

    fn commit(&mut self, step: &mut Step, chunk: ChunkId) {
        let pending = self.pending.remove(&chunk).expect("only a pending write commits");
        let version = pending.state.version;
        step.index.commit(chunk, version);
        self.send(step, self.predecessor(), Message::Ack { chunk, version });
        match pending.writer {
            Some(ticket) if self.chain.takes_writes() => {
                step.actions.push(Action::Written { ticket, version })
            }
            // One copy is too few to promise anything. The retry is recognised once there are more.
            Some(ticket) => step.refuse(ticket, Refusal::Unavailable),
            None => {}
        }
        self.release_readers(step, chunk, pending.readers);
        self.admit(step);
    }

    fn send_stage(&mut self, step: &mut Step, chunk: ChunkId) {
        let Some(to) = self.successor() else { return };
        let Some(Pending { state, body: Some(body), .. }) = self.pending.get_mut(&chunk) else { return };
        body.resend_at = step.now + RESEND_AFTER;
        let settled_below = self.per_version.settled_below;
        let Body { base, deleted_at, patch, .. } = *body;
        let stage = Stage { chunk, state: state.clone(), base, patch, settled_below, deleted_at };
        let payload = body.payload.clone();
        step.actions.push(Action::Send { to, envelope: self.envelope(to, Message::Stage(stage)), payload });
    }

    fn report_no_space(&mut self, step: &mut Step, chunk: ChunkId, version: Version) {
        if let Some(predecessor) = self.predecessor() {
            self.per_version.refused.insert(version);
            self.send(step, predecessor, Message::NoSpace { chunk, version });
        }
    }

    /// Whether the version is new here. If it is already committed or refused here, tells the predecessor so again.
    fn check_is_new(&mut self, step: &mut Step, chunk: ChunkId, version: Version) -> bool {
        match self.version_state(step, chunk, version) {
            VersionState::Unknown => return true,
            VersionState::Committed => self.send(step, self.predecessor(), Message::Ack { chunk, version }),
            VersionState::Refused => self.send(step, self.predecessor(), Message::NoSpace { chunk, version }),
            VersionState::Pending | VersionState::Superseded => {}
        }
        false
    }

    fn version_state(&mut self, step: &mut Step, chunk: ChunkId, version: Version) -> VersionState {
        if self.pending_at(chunk, version).is_some() {
            return VersionState::Pending;
        }
        if self.per_version.refused.contains(&version) {
            return VersionState::Refused;
        }
        if version < self.per_version.settled_below {
            return VersionState::Superseded;
        }
        if self.is_being_copied(chunk) {
            return VersionState::Unknown;
        }
        match step.index.state(chunk).map(|state| state.version.cmp(&version)) {
            Some(Ordering::Equal) => VersionState::Committed,
            Some(Ordering::Greater) => VersionState::Superseded,
            Some(Ordering::Less) | None => VersionState::Unknown,
        }
    }

    fn pending_at(&mut self, chunk: ChunkId, version: Version) -> Option<&mut Pending> {
        self.pending
            .get_mut(&chunk)
            .filter(|pending| pending.state.version == version && !pending.is_orphan())
    }

    fn forget_below(&mut self, settled_below: Version) {
        let per_version = &mut self.per_version;
        if settled_below > per_version.settled_below {
            per_version.settled_below = settled_below;
            per_version.early_commits = per_version.early_commits.split_off(&settled_below);
            per_version.refused = per_version.refused.split_off(&settled_below);
        }
    }
}
