//! One replica behind its lock: [`ReplicaHandle`] passes events to the protocol, and performs the actions that result.
//!
//! The heartbeat thread must not block on the replica's lock, which may be held during disk I/O. It stores the latest
//! chain and lease in a separate mailbox. Taking the lock reads the mailbox first, so a shortened lease applies to
//! every request from the moment that it is stored.
//!
//! `write.rs` shows the steps of a write.

pub(crate) mod cut_through;
pub(crate) mod empty_stages;
mod forward;
mod gathered_sends;
mod held_hops;
pub(crate) mod inline_work;
pub(crate) mod peer_data;
pub(crate) mod peers;
mod receive;
mod write;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use catena_chain::{Action, CopyScope, Envelope, Event, Index, Lease, Message, Replica, Ticket};
use catena_chunks::{Class, Error, PartialCopy, Pinned, Reservation};
use catena_types::heartbeat::ReplicaNote;
use catena_types::{
    Chain, ChainId, ChainVersion, Check, CheckKind, ChunkId, ChunkState, Moment, Patch, Payload, RangeDigest,
    Refusal, Version,
};
use parking_lot::{Mutex, MutexGuard};

use self::forward::Forward;
use self::held_hops::HeldHops;
use self::inline_work::InlineWork;
use crate::budget::Budget;
use crate::target::{Target, involves};

/// How long a member tries to get a write's edge blocks. It outlasts the eviction of a member that does not answer.
const EDGE_TIMEOUT: Duration = Duration::from_secs(6);
const EDGE_RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// The replica's reply to a client's read or write.
pub enum Answer {
    Serve { version: Version, pinned: Pinned, as_tail: bool },
    Written(Version),
    Refused(Refusal),
}

/// A job that waits for the drive, and returns the event that reports its completion to the replica.
pub trait DiskWork: FnOnce(&ReplicaHandle) -> Result<Event, Error> + Send + 'static {}

impl<Work: FnOnce(&ReplicaHandle) -> Result<Event, Error> + Send + 'static> DiskWork for Work {}

/// One target's replica of one chain, shared by all the threads that serve that chain.
pub struct ReplicaHandle {
    pub target: Arc<Target>,
    pub id: ChainId,
    /// This chain's share of the head's budget, so that a stuck chain leaves room for the others.
    pub budget: Budget,
    /// Held while a reader repairs a corrupt chunk, so that other readers do not repeat the repair.
    pub repair_lock: Mutex<()>,
    held_hops: HeldHops,
    mailbox: Mutex<Mailbox>,
    state: Mutex<ReplicaState>,
    is_busy: AtomicBool,
    is_discarding: AtomicBool,
}

/// What the heartbeat thread and the replica pass to each other. Its lock is never held across I/O.
struct Mailbox {
    lease: Lease,
    notes: Vec<ReplicaNote>,
}

/// Everything that the replica's lock protects.
#[derive(Default)]
struct ReplicaState {
    /// Absent while its data is being discarded.
    replica: Option<Replica>,
    last_ticket: u64,
    waiting: HashMap<Ticket, SyncSender<Answer>>,
}

impl ReplicaHandle {
    pub fn new(target: Arc<Target>, id: ChainId, budget_bytes: usize) -> Arc<Self> {
        let state = ReplicaState { replica: Some(recover(&target, id)), ..ReplicaState::default() };
        let mailbox = Mailbox { lease: Lease::new(target.id, target.opened), notes: Vec::new() };
        Arc::new(Self {
            target,
            id,
            budget: Budget::for_clients(budget_bytes),
            repair_lock: Mutex::default(),
            held_hops: HeldHops::default(),
            mailbox: mailbox.into(),
            state: state.into(),
            is_busy: AtomicBool::new(false),
            is_discarding: AtomicBool::new(false),
        })
    }

    /// The version that the replica is at, or will be at its next step.
    pub fn chain(&self) -> Arc<Chain> {
        self.mailbox.lock().lease.chain().clone()
    }

    /// Changes the lease in the mailbox, and has the replica stepped if that brings a new version. It never waits for the
    /// drive.
    pub fn with_lease<T>(self: &Arc<Self>, change: impl FnOnce(&mut Lease, Moment) -> T) -> T {
        let lease = &mut self.mailbox.lock().lease;
        let before = lease.chain().version;
        let result = change(lease, Moment::now());
        if lease.chain().version > before {
            self.is_busy.store(true, Relaxed);
            self.target.announce_new_chain(self.clone());
        }
        result
    }

    /// Adds what the next heartbeat should tell the manager. Returns whether the chain has unreconciled replicas.
    pub fn report(&self, notes: &mut Vec<ReplicaNote>) -> bool {
        let mailbox = self.mailbox.lock();
        notes.extend(&mailbox.notes);
        !mailbox.lease.chain().unreconciled.is_empty()
    }

    /// Whether the replica has work in progress, and so needs ticks.
    pub fn is_busy(&self) -> bool {
        self.is_busy.load(Relaxed)
    }

    /// Passes one event to the replica. It may wait for the lock, and for the drive's index.
    pub fn step(self: &Arc<Self>, event: Event) {
        self.step_locked(&mut self.lock(), &mut InlineWork::default(), event);
    }

    /// For the network's threads, which must not block. Handles the message if the lock is free and no index lookup is
    /// needed. Otherwise returns it, for the caller to queue.
    pub fn try_step(self: &Arc<Self>, envelope: Envelope) -> Option<Envelope> {
        let Some(mut state) = self.state.try_lock() else { return Some(envelope) };
        let is_quick = |replica: &Replica| {
            replica.chain().version == self.chain().version && replica.takes_from_memory(&envelope)
        };
        if !state.replica.as_ref().is_some_and(is_quick) {
            return Some(envelope);
        }
        self.step_locked(
            &mut state,
            &mut InlineWork::default(),
            Event::Peer { envelope, payload: Payload::default() },
        );
        None
    }

    /// Starts a client's read, and returns the channel on which the answer will arrive.
    pub fn submit_read(self: &Arc<Self>, read: &catena_wire::storage::Read) -> Receiver<Answer> {
        let (chain_version, chunk) = (read.route.version, read.chunk);
        self.submit(&mut InlineWork::default(), |ticket| match read.is_settled {
            false => Event::Read { ticket, chain_version, chunk },
            true => Event::ReadSettled { ticket, chain_version, chunk },
        })
    }

    /// Submits a client's request. If the drive has failed, the channel closes without an answer.
    fn submit(
        self: &Arc<Self>,
        inline_work: &mut InlineWork,
        request: impl FnOnce(Ticket) -> Event,
    ) -> Receiver<Answer> {
        let (answer, answered) = sync_channel(1);
        let mut state = self.lock();
        state.last_ticket += 1;
        let ticket = Ticket(state.last_ticket);
        state.waiting.insert(ticket, answer);
        self.step_locked(&mut state, inline_work, request(ticket));
        answered
    }

    pub fn may_serve(self: &Arc<Self>, version: ChainVersion) -> Result<(), Refusal> {
        let state = self.lock();
        let replica = state.replica.as_ref().filter(|_| !self.target.has_failed());
        replica.ok_or(Refusal::Unavailable)?.may_serve(Moment::now(), version)
    }

    pub fn discard_soon(self: &Arc<Self>) {
        if !self.is_discarding.swap(true, Relaxed) {
            let handle = self.clone();
            self.target.background_workers.run(move || {
                handle.discard();
                handle.is_discarding.store(false, Relaxed);
            });
        }
    }

    /// Deletes the replica's data. A busy replica is skipped: the manager repeats its order until the data is gone.
    fn discard(self: &Arc<Self>) {
        let is_unwanted =
            |replica: &mut Replica| replica.is_idle() && !involves(replica.chain(), self.target.id);
        if self.lock().replica.take_if(is_unwanted).is_some() {
            self.target.check(self.target.drive.discard(self.id));
            self.state.lock().replica = Some(recover(&self.target, self.id));
            self.step(Event::Tick);
            self.target.stay_awake();
        }
    }

    /// Takes the replica's lock, and applies the chain and the lease that are in the mailbox.
    fn lock(self: &Arc<Self>) -> MutexGuard<'_, ReplicaState> {
        let mut state = self.state.lock();
        let (chain, until) = {
            let mailbox = self.mailbox.lock();
            (mailbox.lease.chain().clone(), mailbox.lease.until())
        };
        // The lease and the chain were read together, so the lease is for this version of the chain.
        if state.replica.as_ref().is_some_and(|replica| replica.chain().version < chain.version) {
            self.step_locked(&mut state, &mut InlineWork::default(), Event::Chain(Chain::clone(&chain)));
        }
        self.step_locked(&mut state, &mut InlineWork::default(), Event::Lease { until });
        state
    }

    fn step_locked(self: &Arc<Self>, state: &mut ReplicaState, inline_work: &mut InlineWork, event: Event) {
        let Some(replica) = state.replica.as_mut().filter(|_| !self.target.has_failed()) else {
            return state.waiting.clear();
        };
        let only_the_lease = matches!(event, Event::Lease { .. });
        let prepared = inline_work.reservation.take();
        let mut index = DriveIndex { target: &self.target, chain: self.id, prepared, reserved: Vec::new() };
        let actions = replica.step(Moment::now(), &mut index, event);
        if self.target.has_failed() {
            return state.waiting.clear();
        }
        if !only_the_lease {
            let mut mailbox = self.mailbox.lock();
            mailbox.notes = replica.notes();
            self.is_busy.store(
                !replica.is_idle() || replica.chain().version < mailbox.lease.chain().version,
                Relaxed,
            );
        }
        if self.is_busy() {
            self.target.stay_awake();
        }
        for action in actions {
            if let Some((ticket, answer)) =
                self.perform(replica.chain(), &mut index.reserved, inline_work, action)
                && let Some(waiting) = state.waiting.remove(&ticket)
            {
                let _ = waiting.try_send(answer);
            }
        }
    }

    /// Starts one action, and returns the answer for a client if the action is one. It waits only for the drive's
    /// index.
    fn perform(
        self: &Arc<Self>,
        chain: &Chain,
        reserved: &mut Vec<Reservation>,
        inline_work: &mut InlineWork,
        action: Action,
    ) -> Option<(Ticket, Answer)> {
        let target = &self.target;
        match action {
            Action::Serve { ticket, chunk, version } => {
                let as_tail = chain.tail().is_some_and(|tail| tail.target == target.id);
                let serve = self.pin(chunk, version).map(|pinned| Answer::Serve { version, pinned, as_tail });
                return Some((ticket, serve.unwrap_or(Answer::Refused(Refusal::Unavailable))));
            }
            Action::Written { ticket, version } => return Some((ticket, Answer::Written(version))),
            // Only a manager can replace a full member, so the writer must not give up while none answers.
            Action::Refuse { ticket, refusal: Refusal::NoSpace }
                if !self.mailbox.lock().lease.is_granted(Moment::now()) =>
            {
                return Some((ticket, Answer::Refused(Refusal::Unavailable)));
            }
            Action::Refuse { ticket, refusal } => return Some((ticket, Answer::Refused(refusal))),
            Action::Send { to, envelope, payload } if payload.bytes().is_empty() => {
                if matches!(envelope.message, Message::Query { .. }) {
                    target.meter.count(|counters| counters.version_queries += 1);
                }
                target.peers.send_small(to.address, &envelope);
            }
            Action::Send { to, envelope, payload } => {
                let place = chain.write_path().take_while(|member| *member != to).count();
                inline_work.forward(Forward::new(
                    self,
                    to.address,
                    place as u8,
                    inline_work.origin,
                    envelope,
                    payload,
                )?);
            }
            Action::SendCopy { to, envelope, chunk, version, urgent } => {
                self.send_copy(to.address, envelope, chunk, version, self.pin(chunk, version)?, urgent);
            }
            Action::Stage { chunk, state, patch, .. }
                if patch == Patch::EMPTY && (state.deleted || chunk.is_fence()) =>
            {
                self.stage_empty(reserved.remove(0), chunk, state);
            }
            Action::Stage { chunk, state, patch, payload } => {
                let class = inline_work.origin.class(patch.length);
                let reservation = reserved.remove(0).in_class(class);
                let began_in = chain.version;
                let stage =
                    move |handle: &Self| handle.stage(began_in, reservation, chunk, state, patch, &payload);
                inline_work.stage(self, class, stage);
            }
            Action::Abort { chunk, version } => {
                self.queue_disk_work(Class::SmallWrite, move |handle: &Self| {
                    handle.target.drive.abort(handle.id, chunk, version).map(|()| Event::Aborted { chunk })
                })
            }
            Action::CheckOrphan { chunk, version } => {
                self.queue_disk_work(Class::Repair, move |handle: &Self| handle.check_orphan(chunk, version))
            }
            Action::Install { chunk, state, scope, payload } => {
                self.queue_disk_work(Class::Repair, move |handle: &Self| {
                    let install = || handle.install(chunk, state, &scope, &payload);
                    // What it lacks is the writes that were in flight when the chain went down, so not much.
                    let is_awaited = handle.chain().unreconciled.contains(&handle.target.id);
                    if is_awaited { handle.target.drive.overdrawing(handle.id, install) } else { install() }
                })
            }
        }
        None
    }

    pub fn pin(&self, chunk: ChunkId, version: Version) -> Option<Pinned> {
        self.target.check(self.target.drive.pin(self.id, chunk, version))?
    }

    fn queue_disk_work(self: &Arc<Self>, class: Class, work: impl DiskWork) {
        let handle = self.clone();
        self.target.disk_workers[class as usize].run(move || handle.run_disk_work(work));
    }

    fn run_disk_work(self: &Arc<Self>, work: impl DiskWork) {
        // If the drive has failed, the tick closes the channels of the waiting clients.
        self.step(self.target.check(work(self)).unwrap_or(Event::Tick));
    }

    fn stage(
        &self,
        began_in: ChainVersion,
        reservation: Reservation,
        chunk: ChunkId,
        state: ChunkState,
        patch: Patch,
        payload: &Payload,
    ) -> Result<Event, Error> {
        let Target { meter, drive, tombstones, .. } = &*self.target;
        tombstones.record(self.id, chunk, &state);
        let _bulk = catena_wire::Bulk::for_bytes(payload.bytes().len());
        let home = chunk.home(self.chain().members.iter().map(|member| member.target));
        let reservation = reservation.at_home(home == Some(self.target.id));
        let Some(reservation) = self.with_edges(began_in, chunk, reservation)? else {
            return Ok(Event::Aborted { chunk });
        };
        let place = self.chain().write_path().take_while(|it| it.target != self.target.id).count();
        catena_types::t!(chunk, self.id, "d{place}-begin");
        meter.time_write(drive, patch.length, || drive.stage(reservation, state, payload))?;
        catena_types::t!(chunk, self.id, "d{place}-staged");
        Ok(Event::Staged { chunk })
    }

    /// A write that has been ordered cannot be refused, and a member must not acknowledge what it cannot read back. The
    /// head has just read the edge blocks, so some drive should have them. If none does, the error stops this drive,
    /// which leaves the old version as it is.
    ///
    /// Returns `None` if the write has become an orphan meanwhile, and is to be dropped. Its commit has not passed this
    /// replica, which may yet take the chain over, and would then replace the others' good blocks with a lost one.
    fn with_edges(
        &self,
        began_in: ChainVersion,
        chunk: ChunkId,
        mut reservation: Reservation,
    ) -> Result<Option<Reservation>, Error> {
        let deadline = Instant::now() + EDGE_TIMEOUT;
        while self.gather_edges(chunk, &mut reservation).is_err() {
            let chain = self.chain();
            if !chain.has_member(self.target.id) {
                // A joiner's members may be past the old version. They have the new one, from which this is repaired.
                self.note_lost_edge(chunk);
                return Ok((chain.version == began_in).then(|| reservation.losing_edges()));
            }
            if Instant::now() >= deadline || self.target.has_failed() {
                return Err(Error::Corrupt);
            }
            std::thread::sleep(EDGE_RETRY_INTERVAL);
        }
        Ok(Some(reservation))
    }

    fn install(
        &self,
        chunk: ChunkId,
        state: Option<ChunkState>,
        scope: &CopyScope,
        payload: &Payload,
    ) -> Result<Event, Error> {
        let Target { meter, drive, tombstones, .. } = &*self.target;
        state.iter().for_each(|state| tombstones.record(self.id, chunk, state));
        let _store = meter.store();
        self.target.lineage_guard.record_format_level(drive);
        let outcome = match (state, scope) {
            (None, _) => drive.install(self.id, chunk, None),
            (Some(state), CopyScope::Whole { lost_blocks, lost_checks, .. }) => {
                let copy = partial_copy(payload, lost_blocks, lost_checks);
                let saved = if lost_blocks.is_empty() { Ok(()) } else { self.save_as_lost(chunk) };
                saved.and_then(|()| drive.install_with_losses(self.id, chunk, state, &copy))
            }
            (Some(state), CopyScope::Since(_)) => {
                let parts = scope.unpack(&state, payload);
                drive.install_delta(self.id, chunk, state, &parts).map(|is_intact| {
                    if !is_intact {
                        self.note_lost_edge(chunk);
                    }
                })
            }
        };
        meter.count(|counters| counters.copied_bytes += payload.bytes().len() as u64);
        match outcome {
            Err(Error::NoSpace) => {
                self.target.refused_chains.lock().insert(self.id);
                Ok(Event::Installed { chunk, fitted: false })
            }
            outcome => outcome.map(|()| Event::Installed { chunk, fitted: true }),
        }
    }

    /// Has the block repaired once this joiner is a member, even if it restarts first. The members have the block, so a
    /// list that cannot be saved now need not stop the join.
    fn note_lost_edge(&self, chunk: ChunkId) {
        let _ = self.save_as_lost(chunk);
    }

    /// A joiner that cannot save this must not become a member, as if it had no room for the copy.
    fn save_as_lost(&self, chunk: ChunkId) -> Result<(), Error> {
        self.target.lost_chunks.record(self.id, chunk, false);
        self.target.lost_chunks.save(&self.target.drive).map_err(|_| Error::NoSpace)
    }
}

/// A lost block whose check is not known gets one that its filler does not match.
fn partial_copy(payload: &Payload, lost_blocks: &[u32], checks: &[Check]) -> PartialCopy {
    let with_check = |(place, &number): (usize, &u32)| {
        let mismatch = Check::Crc { crc: !payload.check(CheckKind::Crc, number)?.crc()?, half_hash: 0 };
        Some((number, checks.get(place).copied().unwrap_or(mismatch)))
    };
    let lost_blocks = lost_blocks.iter().enumerate().filter_map(with_check).collect();
    PartialCopy { payload: payload.clone(), lost_blocks }
}

fn recover(target: &Target, id: ChainId) -> Replica {
    let staged = target.drive.staged().into_iter().filter(|(chain, ..)| *chain == id);
    Replica::new(target.id, staged.map(|(_, chunk, state)| (chunk, state)))
}

/// The protocol's view of the drive's index. An error fails the target, and `step_locked` then drops the actions of the
/// step, since they may rest on a wrong lookup.
struct DriveIndex<'a> {
    target: &'a Target,
    chain: ChainId,
    prepared: Option<Reservation>,
    /// In the order of the step's `Stage` actions.
    reserved: Vec<Reservation>,
}

impl Index for DriveIndex<'_> {
    fn state(&mut self, chunk: ChunkId) -> Option<ChunkState> {
        self.target.check(self.target.drive.state(self.chain, chunk))?
    }

    fn list(&mut self, after: Option<ChunkId>, limit: usize) -> Vec<(ChunkId, Version)> {
        let states = self.target.check(self.target.drive.list(self.chain, after, limit)).unwrap_or_default();
        states.into_iter().map(|(chunk, state)| (chunk, state.version)).collect()
    }

    fn digests(&mut self, after: Option<ChunkId>, limit: usize) -> Vec<RangeDigest> {
        self.target.check(self.target.drive.digests(self.chain, after, limit)).unwrap_or_default()
    }

    fn reserve(&mut self, chunk: ChunkId, patch: Patch) -> bool {
        let prepared = self.prepared.take_if(|prepared| prepared.is_for(chunk, patch));
        if patch.length > 0 && self.target.is_down_to_reserve() && self.state(chunk).is_none() {
            return false;
        }
        match prepared.map_or_else(|| self.target.drive.reserve(self.chain, chunk, patch), Ok) {
            Err(Error::NoSpace) => {
                self.target.refused_chains.lock().insert(self.chain);
                false
            }
            outcome => {
                self.target.check(outcome).map(|reservation| self.reserved.push(reservation)).is_some()
            }
        }
    }

    fn commit(&mut self, chunk: ChunkId, version: Version) {
        self.target.drive.commit(self.chain, chunk, version);
    }
}
