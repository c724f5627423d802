//! Writes, each applied exactly once.
//!
//! A chunk remembers each client's latest sequence number, and treats a write with that number or a lower one as a
//! retry. That is correct only if a client's writes to one chunk reach the chain in the order of their numbers. So a
//! write first takes the chunk's permit, and only then gets its number.

use std::cell::Cell;
use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use catena_types::{
    BLOCK_BYTES, CHUNK_BYTES, Chain, ChainId, CheckKind, ChunkId, ClientId, Epoch, Member, Operation, Patch,
    Payload, Refusal, RequestId, Version, Write,
};
use catena_wire::meta::{RelayedWrite, VolumeId};
use catena_wire::storage::{Read, Request, Response};
use parking_lot::{Condvar, Mutex};

use crate::call::{Call, CallOutcome, route, wait_for_any};
use crate::deadline::{Backoff, TICK};
use crate::link_permits::{LinkPermit, Progress};
use crate::liveness::LivenessState;
use crate::slow_links::{HEDGE_AFTER, HEDGE_WHEN_SATURATED_AFTER};
use crate::{Deadline, Error, Shared, doubts, relay};

/// A head whose copy is damaged repairs it, which these retries (about two seconds) leave time for.
const RETRIES_WHEN_CORRUPT: u32 = 30;
/// The least time between two attempts through another member. Most heads that seem down really are, and such an
/// attempt then only wastes bandwidth.
const OTHER_ENTRY_INTERVAL: Duration = Duration::from_millis(500);
/// The manager needs longer than this to notice a slow drive, so there is no point in asking it sooner.
const REFRESH_TABLE_AFTER: Duration = Duration::from_millis(150);
/// The manager takes a member whose file system is full out of its chains well within this time, even if it must
/// first wait out the lease of a dead member.
const RETRY_WHEN_FULL_FOR: Duration = Duration::from_secs(6);
const BUSY_PAUSE_FOR_A_CHUNK: Duration = Duration::from_secs(1);
const COPIES_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
pub struct Change<'a> {
    pub chain: ChainId,
    pub chunk: ChunkId,
    pub epoch: Epoch,
    pub operation: Operation,
    pub payload: &'a Payload,
}

pub fn write(shared: &Shared, change: Change<'_>, deadline: Deadline<'_>) -> Result<Version, Error> {
    if let Some(chains) = crate::simulated::chains() {
        return crate::simulated::write(chains, shared, change, deadline);
    }
    let was_refused = Cell::new(false);
    let outcome = write_with_retries(shared, change, deadline, RETRY_WHEN_FULL_FOR, &was_refused);
    let has_no_space = matches!(outcome, Err(Error::Refused { refusal: Refusal::NoSpace, .. }));
    if has_no_space && was_refused.get() && !cancel(shared, change, deadline) {
        return Err(Error::Indeterminate { chunk: change.chunk });
    }
    outcome
}

/// The members in front of a full drive stage a write before they drop it. If one of them is later restored to that
/// moment, it has the chunk's newest version, and the write would take effect after all. So before the failure is
/// reported, the chunk gets a newer version with its old bytes, which needs no space for data.
/// Returns whether the write can no longer come back.
fn cancel(shared: &Shared, failed: Change<'_>, deadline: Deadline<'_>) -> bool {
    let operation = Operation::Patch { patch: Patch::overwrite(0, 0), create: false };
    let change = Change { operation, payload: &Payload::default(), ..failed };
    let deadline = deadline.without_waiting_for_copies();
    failed.payload.bytes().is_empty()
        || matches!(
            write_with_retries(shared, change, deadline, Duration::ZERO, &Cell::default()),
            // No file names an absent chunk, and a fence is itself a later write.
            Ok(_) | Err(Error::Refused { refusal: Refusal::Absent | Refusal::Fenced, .. })
        )
}

fn write_with_retries(
    shared: &Shared,
    change: Change<'_>,
    deadline: Deadline<'_>,
    retry_when_full_for: Duration,
    was_refused_for_space: &Cell<bool>,
) -> Result<Version, Error> {
    let permit = shared.write_permits.take(change.chain, change.chunk, deadline)?;
    let mut writing = Writing {
        shared,
        change,
        deadline,
        request: permit.request,
        floor: permit.newest_seen,
        in_doubt: false,
        head_was_unavailable: false,
        head_was_busy: false,
        next_other_entry: Instant::now(),
        corrupt_refusals: 0,
        first_found_full: None,
        retry_when_full_for,
        was_refused_for_space,
    };
    let mut backoff = Backoff::default();
    loop {
        let chain = shared.table.wait_for_chain(change.chain, deadline)?;
        match change.operation {
            Operation::Patch { .. } if chain.abandoned => return Err(Error::Abandoned(chain.id)),
            // Nothing is left there, and nothing can ever be written there.
            Operation::Delete | Operation::Fence if chain.abandoned => return Ok(Version::default()),
            _ => {}
        }
        let may_write = doubts::may_write(shared, change, &chain, deadline)?;
        let learned_at = shared.table.view().learned_at(chain.id);
        if may_write
            && (deadline.was_leased_at)(learned_at)
            && let Some(version) = writing.attempt(&chain)?
        {
            shared.write_permits.record_version(change.chain, version);
            let mut counters = shared.counters.lock();
            counters.writes += 1;
            counters.written_bytes += change.payload.bytes().len() as u64;
            return Ok(version);
        }
        shared.table.pause(&chain, backoff.next_pause() + writing.pause_for_busy_head(), deadline)?;
    }
}

/// Waits for as long as a write would that finds too few members to be sent at all.
pub(crate) fn await_copies(
    shared: &Shared,
    id: ChainId,
    volume: VolumeId,
    deadline: Deadline<'_>,
) -> Result<(), Error> {
    loop {
        let chain = shared.table.wait_for_chain(id, deadline)?;
        let has_enough = chain.members.len() >= usize::from(chain.min_copies.max(1));
        if has_enough || chain.abandoned || shared.table.view().full_chains.contains(&id) {
            return Ok(());
        }
        relay::refresh_chain(shared, volume, &chain, deadline);
        shared.table.pause(&chain, COPIES_INTERVAL, deadline)?;
    }
}

/// Servers take either kind, so it does no harm to learn of a new level late.
fn check_kind(shared: &Shared) -> CheckKind {
    CheckKind::at(shared.table.level().level().unwrap_or_default())
}

struct Writing<'a> {
    shared: &'a Shared,
    change: Change<'a>,
    deadline: Deadline<'a>,
    request: RequestId,
    /// Lower than any version that this write can have been given. It may rise only while no attempt is in doubt.
    floor: Version,
    /// An earlier attempt may have taken effect, or may yet.
    in_doubt: bool,
    head_was_unavailable: bool,
    head_was_busy: bool,
    next_other_entry: Instant,
    corrupt_refusals: u32,
    first_found_full: Option<Instant>,
    retry_when_full_for: Duration,
    /// The chain has answered `NoSpace`, so some of its members may have staged the write.
    was_refused_for_space: &'a Cell<bool>,
}

impl<'a> Writing<'a> {
    /// Makes one attempt. `None` means that the write should be retried.
    fn attempt(&mut self, chain: &Chain) -> Result<Option<Version>, Error> {
        let has_enough =
            chain.members.len() >= usize::from(chain.min_copies) || self.deadline.accepts_one_copy;
        let Some(head) = chain.head().filter(|_| has_enough) else {
            relay::refresh_chain(self.shared, VolumeId::of(self.change.chunk.inode), chain, self.deadline);
            return self.lacks_copies().map(|()| None);
        };
        let call_outcome = if self.is_relayed(chain) {
            self.send_through_meta(chain, head)
        } else {
            let large = self.change.payload.bytes().len() > BLOCK_BYTES as usize;
            let entry = self.other_entry(chain, head);
            if entry.is_none() && self.head_was_unavailable && large && !self.head_serves(chain, head)? {
                return Ok(None);
            }
            self.send(chain, head, entry.unwrap_or(head))?
        };
        if let CallOutcome::Answered(Response::Written { version }) = call_outcome {
            return Ok(Some(version));
        }
        self.in_doubt |= leaves_in_doubt(&call_outcome);
        if let CallOutcome::Answered(Response::Refused(refusal)) = call_outcome {
            self.was_refused_for_space.update(|was| was || refusal == Refusal::NoSpace);
            self.refused(refusal)?;
        }
        self.shared.counters.lock().write_retries += 1;
        Ok(None)
    }

    /// Bytes do not wait for a copy that no drive has room for, because the file's readers would wait with them.
    fn lacks_copies(&mut self) -> Result<(), Error> {
        self.refused(Refusal::TooFewCopies)?;
        let is_full = self.shared.table.view().full_chains.contains(&self.change.chain);
        if !is_full || self.change.payload.bytes().is_empty() {
            return Ok(());
        }
        let chunk = self.change.chunk;
        self.refused(Refusal::NoSpace)
            .map_err(|error| if self.in_doubt { Error::Indeterminate { chunk } } else { error })
    }

    /// A refused write's bytes have crossed the link for nothing, so a large one is not soon sent again.
    fn pause_for_busy_head(&mut self) -> Duration {
        let chunks = self.change.payload.bytes().len() as f64 / f64::from(CHUNK_BYTES);
        let pause = BUSY_PAUSE_FOR_A_CHUNK.mul_f64(chunks * rand::random_range(0.5..=1.5));
        if std::mem::take(&mut self.head_was_busy) { pause } else { Duration::ZERO }
    }

    /// The manager removes a head that is dead, but not one that only this client cannot reach, or reaches over a slow
    /// link. Another member then passes the write on.
    fn other_entry(&mut self, chain: &Chain, head: Member) -> Option<Member> {
        let now = Instant::now();
        if self.shared.liveness.state(head.address, now) == LivenessState::Down {
            if now < self.next_other_entry {
                return None;
            }
            self.next_other_entry = now + OTHER_ENTRY_INTERVAL;
        } else if !self.shared.slow_links.lock().is_slow(head.address, now) {
            return None;
        }
        self.other_member(chain, head, now)
    }

    /// An answering member other than `taken`, if possible one whose link is not slow.
    fn other_member(&self, chain: &Chain, taken: Member, now: Instant) -> Option<Member> {
        let answers = |it: &Member| self.shared.liveness.state(it.address, now) == LivenessState::Answering;
        let others = chain.members.iter().copied().filter(|member| *member != taken && answers(member));
        // Chosen by chance, or a second slow link could be taken every time.
        others.min_by_key(|it| (self.shared.slow_links.lock().is_slow(it.address, now), rand::random::<u8>()))
    }

    /// Whether the write must go through meta. That stops as soon as a member answers a probe.
    fn is_relayed(&self, chain: &Chain) -> bool {
        self.deadline.relay.is_some() && relay::is_out_of_reach(self.shared, chain)
    }

    fn send_through_meta(&mut self, chain: &Chain, head: Member) -> CallOutcome {
        let (write, payload) = (self.next_attempt(chain), self.change.payload);
        let (checksums, checks) = payload.checks(check_kind(self.shared), write.chunk).into_fields();
        let write = RelayedWrite { write, checksums, checks, bytes: payload.bytes().clone() };
        relay::send(self.shared, route(chain, head), write, self.deadline)
    }

    fn next_attempt(&mut self, chain: &Chain) -> Write {
        let Change { chunk, epoch, operation, .. } = self.change;
        if !self.in_doubt {
            // A head numbers a write above this, or refuses it for naming another chain version.
            self.floor = self.floor.max(Version { chain: chain.version, sequence: 0 });
        }
        Write { request: self.request, chunk, epoch, floor: self.floor, operation, part: self.deadline.part }
    }

    fn send(&mut self, chain: &Chain, head: Member, entry: Member) -> Result<CallOutcome, Error> {
        let (write, payload) = (self.next_attempt(chain), self.change.payload);
        let path: Vec<_> = chain.write_path().map(|member| member.target).collect();
        let servers: Vec<_> = chain.write_path().map(|member| member.address).collect();
        self.shared.load.lock().begin_write(&path);
        self.shared.backlog.lock().begin_write(&servers);
        let began = Instant::now();
        let call_outcome = self.send_and_hedge(chain, head, entry, write);
        let (bytes, now) = (payload.bytes().len(), Instant::now());
        self.shared.backlog.lock().end_write(&servers);
        if bytes >= CHUNK_BYTES as usize / 2 {
            let mut laggards = self.shared.laggards.lock();
            match &call_outcome {
                Ok(CallOutcome::Answered(Response::Written { .. })) => {
                    laggards.record_answer(&servers, now - began, now)
                }
                _ => laggards.record_abandoned(&servers, now - began, now),
            }
        }
        let mut load = self.shared.load.lock();
        load.end_write(&path);
        match &call_outcome {
            Ok(CallOutcome::Answered(Response::Written { .. })) => {
                load.write_answered(&path, bytes, now - began, now)
            }
            Err(_) => load.write_abandoned(&path, bytes, now - began, now),
            Ok(_) => {}
        }
        call_outcome
    }

    /// If the network holds the write up, it is also sent through another member, and the head applies it once. Neither
    /// call is given up before one has succeeded, because that would leave the write in doubt.
    fn send_and_hedge(
        &mut self,
        chain: &Chain,
        head: Member,
        entry: Member,
        write: Write,
    ) -> Result<CallOutcome, Error> {
        let (shared, payload) = (self.shared, self.change.payload);
        let start = |entry: Member| {
            let request = Request::write(route(chain, entry), write, payload, check_kind(shared));
            Call::start_with(shared, entry.address, request, payload.bytes().clone()).ok()
        };
        let mut permit = None;
        if payload.bytes().len() == CHUNK_BYTES as usize {
            permit = self.take_link_permit(chain, entry)?;
            if permit.is_none() {
                return Ok(CallOutcome::Unsent);
            }
        }
        let (mut first, mut hedge, mut is_hedged) = (start(entry), None::<Call>, false);
        let (began, mut outcome) = (Instant::now(), CallOutcome::Unsent);
        loop {
            let is_wanted = || self.is_still_head(head, began);
            let now = Instant::now();
            let held_up = first.as_mut().map_or(Duration::ZERO, |call| call.held_up_for(now));
            if held_up >= HEDGE_AFTER
                && !is_hedged
                && (held_up >= HEDGE_WHEN_SATURATED_AFTER
                    || !shared.table.view().may_be_saturated(now - began))
                && let Some(other) = self.other_member(chain, entry, now)
                && shared.slow_links.lock().spend_hedge(entry.address, now)
            {
                (hedge, is_hedged) = (start(other), true);
            }
            let hedge_age = hedge.as_ref().map_or(Duration::ZERO, |call| call.age(now));
            outcome = advance(&mut first, is_wanted).unwrap_or(outcome);
            if matches!(outcome, CallOutcome::Answered(Response::Written { .. })) {
                permit.iter_mut().for_each(|permit| _ = permit.record(Progress::Arrived, now));
                hedge.into_iter().for_each(Call::abort);
                return Ok(outcome);
            }
            match advance(&mut hedge, is_wanted) {
                Some(written @ CallOutcome::Answered(Response::Written { .. })) => {
                    shared.slow_links.lock().record_overtaken(entry.address, held_up, hedge_age, now);
                    first.into_iter().for_each(Call::abort);
                    return Ok(written);
                }
                Some(failure) => self.in_doubt |= leaves_in_doubt(&failure),
                None => {}
            }
            if first.is_none() && hedge.is_none() {
                if entry != head && (leaves_in_doubt(&outcome) || matches!(outcome, CallOutcome::Unsent)) {
                    shared.slow_links.lock().forget(head.address);
                }
                return Ok(outcome);
            }
            permit.take_if(|permit| !first.as_ref().is_some_and(|call| permit.record(call.progress(), now)));
            let max_tick = permit.as_ref().map_or(Duration::MAX, LinkPermit::max_tick);
            wait_for_any(first.iter().chain(&hedge), max_tick, self.deadline)?;
        }
    }

    /// Gives `None` if the write should now take another way.
    fn take_link_permit(&self, chain: &Chain, entry: Member) -> Result<Option<LinkPermit<'a>>, Error> {
        let shared = self.shared;
        let is_slow = || shared.slow_links.lock().is_slow(entry.address, Instant::now());
        let was_slow = is_slow();
        shared.link_permits.take(entry.address, self.deadline, || {
            shared.table.chain(chain.id).is_some_and(|now| now.version == chain.version)
                && shared.liveness.state(entry.address, Instant::now()) != LivenessState::Down
                && is_slow() == was_slow
        })
    }

    /// Checks with an empty read that the head is serving, so that megabytes are not sent only to be refused.
    fn head_serves(&self, chain: &Chain, head: Member) -> Result<bool, Error> {
        let (route, chunk) = (route(chain, head), self.change.chunk);
        let read = Read {
            route,
            chunk,
            offset: 0,
            length: 0,
            cached_version: None,
            verify: false,
            is_hot: false,
            is_settled: false,
        };
        let Ok(call) = Call::start(self.shared, head.address, Request::Read(read)) else {
            return Ok(false);
        };
        let began = Instant::now();
        Ok(match call.complete(self.deadline, || self.is_still_head(head, began))? {
            CallOutcome::Answered(Response::Refused(Refusal::NewerChain(newer))) => {
                self.shared.table.learn(*newer);
                false
            }
            CallOutcome::Answered(response) => response != Response::Refused(Refusal::Unavailable),
            CallOutcome::Unanswered | CallOutcome::Unsent => false,
        })
    }

    /// Whether to go on waiting for an answer. A head that stays the head in a new chain version continues the write,
    /// so the wait is abandoned for a new head, or a chain that has become unreachable, but not for a new version
    /// alone.
    fn is_still_head(&self, head: Member, began: Instant) -> bool {
        if began.elapsed() >= REFRESH_TABLE_AFTER {
            self.shared.table.refresh_soon();
        }
        let chain = self.shared.table.chain(self.change.chain);
        chain.is_some_and(|now| now.head() == Some(head) && !self.is_relayed(&now))
    }

    /// Handles a refusal. Returns an error if it is final, and `Ok` if the write should be retried.
    fn refused(&mut self, refusal: Refusal) -> Result<(), Error> {
        let Change { chain, chunk, .. } = self.change;
        self.head_was_unavailable = refusal == Refusal::Unavailable;
        if matches!(refusal, Refusal::Unavailable | Refusal::NewerChain(_)) {
            // The manager was away or has only now acted, so it has not yet had its time to replace a full member.
            self.first_found_full = None;
        }
        match refusal {
            Refusal::NewerChain(newer) => self.shared.table.learn(*newer),
            Refusal::Unavailable => {}
            Refusal::Busy => self.head_was_busy = true,
            Refusal::TooFewCopies if self.deadline.waits_for_copies => {}
            Refusal::Forgotten { .. } if self.in_doubt => return Err(Error::Indeterminate { chunk }),
            Refusal::Forgotten { floor } => self.floor = floor,
            Refusal::Corrupt if self.corrupt_refusals < RETRIES_WHEN_CORRUPT => self.corrupt_refusals += 1,
            Refusal::Corrupt => return Err(Error::Corrupt { chain, chunk }),
            Refusal::NoSpace => {
                self.shared.load.lock().found_full(chain, Instant::now());
                if !self.may_get_space() {
                    return Err(Error::Refused { chain, refusal });
                }
            }
            refusal => return Err(Error::Refused { chain, refusal }),
        }
        Ok(())
    }

    /// Whether the manager may yet replace the full member. If the whole cluster is nearly full, the write fails at
    /// once. So does the first write of a chunk, if its writer can try another chain.
    fn may_get_space(&mut self) -> bool {
        if let Operation::Patch { patch, create: true } = self.change.operation
            && patch.length > 0
            && (patch.keep > 0 || !self.deadline.waits_for_copies)
        {
            return false;
        }
        // Chains serve without the manager, but it can replace a full member only once it is back.
        if self.shared.table.view().is_manager_away() {
            self.first_found_full = None;
        }
        let space = self.shared.table.view().space;
        let since = self.first_found_full.get_or_insert_with(Instant::now);
        space.free_bytes > space.capacity_bytes / 50 && since.elapsed() < self.retry_when_full_for
    }
}

/// Takes a call one step further. If that ends it, returns its outcome and leaves `None` in its place.
fn advance(call: &mut Option<Call<'_>>, is_wanted: impl Fn() -> bool) -> Option<CallOutcome> {
    let outcome = call.as_mut()?.try_complete(is_wanted)?;
    Some(call.take()?.end(outcome))
}

/// Whether an attempt that has not succeeded may have taken effect, or may yet.
fn leaves_in_doubt(failure: &CallOutcome) -> bool {
    match failure {
        CallOutcome::Answered(Response::Refused(refusal)) => {
            matches!(refusal, Refusal::NewerChain(_) | Refusal::Unavailable)
        }
        CallOutcome::Answered(_) | CallOutcome::Unanswered => true,
        CallOutcome::Unsent => false,
    }
}

/// Lets one write to each chunk proceed at a time.
pub struct WritePermits {
    client: ClientId,
    state: Mutex<PermitState>,
    released: Condvar,
}

#[derive(Default)]
struct PermitState {
    taken: HashSet<(ChainId, ChunkId)>,
    last_sequence: u64,
    newest_seen: HashMap<ChainId, Version>,
}

pub struct WritePermit<'a> {
    write_permits: &'a WritePermits,
    key: (ChainId, ChunkId),
    pub request: RequestId,
    pub newest_seen: Version,
}

impl WritePermits {
    pub fn new() -> Self {
        Self { client: ClientId(rand::random()), state: Mutex::default(), released: Condvar::new() }
    }

    fn take(&self, chain: ChainId, chunk: ChunkId, deadline: Deadline<'_>) -> Result<WritePermit<'_>, Error> {
        let mut state = self.state.lock();
        while !state.taken.insert((chain, chunk)) {
            self.released.wait_for(&mut state, TICK);
            parking_lot::MutexGuard::unlocked(&mut state, || {
                deadline.check(format_args!("an earlier write to chain {chain}"))
            })?;
        }
        Ok(self.issue(&mut state, chain, chunk))
    }

    /// `None` if a write to the chunk is in progress.
    pub fn try_take(&self, chain: ChainId, chunk: ChunkId) -> Option<WritePermit<'_>> {
        let mut state = self.state.lock();
        state.taken.insert((chain, chunk)).then(|| self.issue(&mut state, chain, chunk))
    }

    fn issue(&self, state: &mut PermitState, chain: ChainId, chunk: ChunkId) -> WritePermit<'_> {
        state.last_sequence += 1;
        let request = RequestId { client: self.client, sequence: state.last_sequence };
        let newest_seen = state.newest_seen.get(&chain).copied().unwrap_or_default();
        WritePermit { write_permits: self, key: (chain, chunk), request, newest_seen }
    }

    pub fn record_version(&self, chain: ChainId, version: Version) {
        let mut state = self.state.lock();
        let newest = state.newest_seen.entry(chain).or_default();
        *newest = version.max(*newest);
    }
}

impl Drop for WritePermit<'_> {
    fn drop(&mut self) {
        self.write_permits.state.lock().taken.remove(&self.key);
        self.write_permits.released.notify_all();
    }
}
