//! Gets one piece from some replica: chooses, hedges, retries, and waits out failovers.
//!
//! Attempts race, and the first whole, verified answer wins. A *round* gives each member one chance; when
//! all have failed, or the chain changes, another begins. Corruption is an error only if, in one
//! round, every member reports its copy corrupt.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_types::{CHUNK_BYTES, Chain, ChainId, ChunkId, Member, Refusal};
use catena_wire::storage::Read;
use rand::seq::{IndexedRandom, SliceRandom};
use rustix::event::PollFd;

use super::ahead::Paused;
use super::attempt::{Attempt, AttemptOutcome, LoadGuard};
use super::crowd::MIN_FELLOW_READERS;
use super::{Outcome, Piece};
use crate::call::route;
use crate::deadline::{Backoff, TICK};
use crate::doubts::Inquiry;
use crate::liveness::{LivenessState, QUIET, SILENT_AFTER};
use crate::slow_links::HEDGE_AFTER;
use crate::{Deadline, Error, Shared};

/// An attempt that is this many hedge delays late, and has received nothing for `STALLED_AFTER`, is hedged even if the
/// hedge budget is spent: its drive has stalled, although its server answers pings. An attempt that receives bytes
/// slowly may only be sharing a full link, and is left to [`slow_links`](crate::slow_links).
const STALLED_DELAYS: u32 = 4;
const STALLED_AFTER: Duration = Duration::from_millis(500);
/// Longer, since a handshake may only be waiting for a core, and its hedge would begin another.
const HANDSHAKE_STALLED_AFTER: Duration = Duration::from_secs(1);
/// A crowd's links are full, so it takes longer to suspect that one is faulty.
const HEDGE_IN_A_CROWD_AFTER: Duration = Duration::from_secs(3);
/// A read that is unusually late after this long, and is not about to end, is hedged even if no hedges are left.
const OVERDUE_AFTER: Duration = Duration::from_millis(1500);
/// A smaller read costs its server less than a second request would.
const MIN_BYTES_TO_TURN_AWAY: usize = 128 << 10;
/// After this many checksum mismatches, a replica that reports its copy intact but sends bad bytes counts as corrupt.
const MISMATCHES_TO_GIVE_UP: usize = 12;

pub fn report_mismatch(shared: &Shared, chunk: ChunkId, address: SocketAddr) {
    tracing::warn!(%chunk, %address, "bytes failed their checksums");
    shared.counters.lock().checksum_mismatches += 1;
}

/// The read of one piece, with its attempts in progress and the members that have failed it.
pub struct Fetch<'a, 'p> {
    shared: &'a Shared,
    piece: &'a mut Piece<'p>,
    chain: Arc<Chain>,
    is_hot: bool,
    is_in_a_crowd: bool,
    /// Oldest first.
    attempts: Vec<Attempt<'a>>,
    /// Members that have had their chance in this round, and those of them whose copies are corrupt.
    failed: Vec<Member>,
    corrupt: Vec<Member>,
    /// Members that sent bad bytes, and have not yet been asked to check their copies.
    suspected: Vec<Member>,
    /// Members that refused the read as overloaded, and how many readers each had.
    overloaded: Vec<(u32, Member)>,
    mismatches: usize,
    next_round: Option<Instant>,
    backoff: Backoff,
    inquiry: Inquiry,
}

impl<'a, 'p> Fetch<'a, 'p> {
    /// Sends the first request, unless it has been sent ahead.
    pub fn new(shared: &'a Shared, chain: Arc<Chain>, piece: &'a mut Piece<'p>, is_hot: bool) -> Self {
        if let Some(ahead) = &mut piece.ahead {
            ahead.discard_unless_for(&chain);
        }
        let paused = piece.was_asked_ahead().then(|| piece.ahead.as_mut()?.paused.take()).flatten();
        let mut fetch = Self::idle(shared, chain, piece, is_hot);
        match paused {
            Some(paused) => fetch.attempts.push(Attempt::resume(shared, *paused, fetch.piece.range())),
            None => fetch.launch(&fetch.candidates(Instant::now())),
        }
        fetch
    }

    /// Only sends a request, for so many bytes from the piece's offset.
    pub fn ask_ahead(
        shared: &'a Shared,
        chain: Arc<Chain>,
        piece: &'a mut Piece<'p>,
        bytes: usize,
        is_hot: bool,
    ) -> Option<Box<Paused>> {
        let mut fetch = Self::idle(shared, chain, piece, is_hot);
        fetch.ask(&fetch.candidates(Instant::now()), bytes, false);
        fetch.attempts.pop().map(Attempt::pause)
    }

    fn idle(shared: &'a Shared, chain: Arc<Chain>, piece: &'a mut Piece<'p>, is_hot: bool) -> Self {
        Self {
            shared,
            is_hot,
            is_in_a_crowd: shared.crowd.is_reading(piece.chunk.inode),
            piece,
            chain,
            attempts: Vec::new(),
            failed: Vec::new(),
            corrupt: Vec::new(),
            suspected: Vec::new(),
            overloaded: Vec::new(),
            mismatches: 0,
            next_round: None,
            backoff: Backoff::default(),
            inquiry: Inquiry::default(),
        }
    }

    pub fn chain_id(&self) -> ChainId {
        self.chain.id
    }

    pub fn interests(&self) -> impl Iterator<Item = PollFd<'_>> {
        self.attempts.iter().map(|attempt| attempt.call.interest())
    }

    /// `ready` gives one answer for each of the [`Self::interests`].
    pub fn polled(&mut self, waited: Duration, ready: &mut impl Iterator<Item = bool>) {
        for attempt in &mut self.attempts {
            attempt.waited += waited;
            attempt.ready = ready.next().expect("one for each interest");
        }
    }

    pub fn advance(&mut self, deadline: Deadline<'_>) -> Result<Option<Outcome>, Error> {
        while let Some(index) = self.attempts.iter().position(|attempt| attempt.ready) {
            let destination_is_free = !self.attempts.iter().any(Attempt::uses_destination);
            self.attempts[index].ready = false;
            if let Some(result) = self.attempts[index].advance(self.piece.into, destination_is_free)
                && let Some(outcome) = self.end_attempt(index, result, deadline)?
            {
                return Ok(Some(outcome));
            }
        }
        if self.attempts.first().is_none_or(|oldest| oldest.waited >= TICK) {
            if self.chain.withholds_reads
                && self.inquiry.pursue(self.shared, &self.chain, self.piece.chunk, deadline)
            {
                self.begin_round();
            }
            self.tick(Instant::now())?;
        }
        Ok(None)
    }

    fn end_attempt(
        &mut self,
        index: usize,
        result: AttemptOutcome,
        deadline: Deadline<'_>,
    ) -> Result<Option<Outcome>, Error> {
        let attempt = self.attempts.remove(index);
        let (member, read, waited) = (attempt.member(), attempt.read, attempt.waited);
        if let (Some(rest), Some(ahead)) = (attempt.end(&result), &mut self.piece.ahead) {
            ahead.paused = Some(rest);
        }
        match result {
            AttemptOutcome::Answered(outcome) => {
                self.finish(index, waited, outcome);
                return Ok(Some(outcome));
            }
            AttemptOutcome::Overloaded(readers) => {
                self.shared.load.lock().record_overloaded(readers);
                self.overloaded.push((readers, member));
                return Ok(None);
            }
            AttemptOutcome::BadDestination => return Err(Error::BadMemory),
            AttemptOutcome::Crowded => {
                self.is_in_a_crowd = true;
                // The hosts know the same, so by any other rule they would all choose the same member again.
                let member = self.candidates(Instant::now()).choose(&mut rand::rng()).copied();
                self.launch(member.as_slice());
                return Ok(None);
            }
            AttemptOutcome::Mismatch => {
                // The caller of a cancelled read may have emptied its destination.
                deadline.check(format_args!("chain {}", self.chain.id))?;
                match deadline.on_mismatch {
                    Some(on_mismatch) => on_mismatch(self.piece.chunk, member.address),
                    None => report_mismatch(self.shared, self.piece.chunk, member.address),
                }
                self.suspect(member, read.verify);
            }
            AttemptOutcome::Refused(refusal @ (Refusal::Invalid | Refusal::Forbidden)) => {
                return Err(Error::Refused { chain: self.chain.id, refusal });
            }
            AttemptOutcome::Refused(Refusal::Corrupt) => {
                self.suspected.retain(|suspected| *suspected != member);
                self.corrupt.push(member);
                self.failed.push(member);
            }
            AttemptOutcome::Refused(Refusal::NewerChain(newer)) => {
                self.shared.table.learn(*newer);
                self.failed.extend((read.route.version == self.chain.version).then_some(member));
            }
            AttemptOutcome::Refused(_) | AttemptOutcome::Broken => self.failed.push(member),
        }
        self.shared.counters.lock().failed_read_attempts += 1;
        Ok(None)
    }

    /// Bad bytes do not prove a bad copy: they may have been damaged, or overwritten, on their way out.
    fn suspect(&mut self, member: Member, had_checked: bool) {
        self.mismatches += 1;
        if !had_checked {
            self.suspected.push(member);
            return;
        }
        self.failed.push(member);
        if self.mismatches >= MISMATCHES_TO_GIVE_UP {
            self.corrupt.push(member);
        }
    }

    fn finish(&mut self, older_attempts: usize, took: Duration, outcome: Outcome) {
        for attempt in self.attempts.drain(..older_attempts) {
            let (server, held_up) = (attempt.member().address, attempt.held_up_for());
            self.shared.slow_links.lock().record_overtaken(server, held_up, took, Instant::now());
            attempt.overtaken();
        }
        self.attempts.drain(..).for_each(Attempt::discard);
        for &member in &self.suspected {
            self.shared.repairs.request(
                &self.shared.lanes,
                member.address,
                self.request(member, self.piece.into.len()),
            );
        }
        let mut counters = self.shared.counters.lock();
        counters.reads += 1;
        counters.hedges_won += u64::from(older_attempts > 0);
        if let Outcome::Filled { bytes, .. } = outcome {
            counters.read_bytes += bytes as u64;
        }
    }

    /// Decides whether another request should go out.
    fn tick(&mut self, now: Instant) -> Result<(), Error> {
        self.follow_chain();
        if self.chain.abandoned {
            return Err(Error::Abandoned(self.chain.id));
        }
        let min_waited = self.min_wait_of_live_attempts(now);
        if self.next_round.take_if(|due| *due <= now).is_some() {
            self.begin_round();
        }
        let candidates = self.candidates(now);
        match min_waited {
            Some(waited) if !candidates.is_empty() && self.deserves_hedge(waited, now) => {
                self.launch(&candidates)
            }
            Some(waited) if waited >= STALLED_AFTER && candidates.is_empty() => self.schedule_round(now),
            Some(_) => {}
            None if !candidates.is_empty() => self.launch(&candidates),
            None if self.is_all_corrupt() => {
                return Err(Error::Corrupt { chain: self.chain.id, chunk: self.piece.chunk });
            }
            None => {
                self.shared.table.request_chain(self.chain.id);
                self.schedule_round(now);
            }
        }
        Ok(())
    }

    fn follow_chain(&mut self) {
        if let Some(newer) =
            self.shared.table.chain(self.chain.id).filter(|it| it.version > self.chain.version)
        {
            self.attempts.retain(|attempt| newer.members.contains(&attempt.member()));
            self.chain = newer;
            self.begin_round();
        }
    }

    fn schedule_round(&mut self, now: Instant) {
        self.next_round.get_or_insert_with(|| now + self.backoff.next_pause());
    }

    fn begin_round(&mut self) {
        self.failed.clear();
        self.corrupt.clear();
    }

    /// A chain that withholds reads may yet get a good copy back.
    fn is_all_corrupt(&self) -> bool {
        !self.corrupt.is_empty()
            && !self.chain.withholds_reads
            && self.chain.members.iter().all(|member| self.corrupt.contains(member))
    }

    /// The shortest wait among the attempts whose servers are not silent. It also drops attempts that have timed out.
    fn min_wait_of_live_attempts(&mut self, now: Instant) -> Option<Duration> {
        let mut least = None;
        let allowance = self.shared.liveness.handshake_allowance(now);
        let may_be_handshaking = |attempt: &Attempt| {
            !allowance.is_zero() && attempt.call.quiet_for(now) < QUIET + SILENT_AFTER + allowance
        };
        self.attempts.retain(|attempt| {
            let state = attempt.call.check_server(now);
            match state {
                Ok(LivenessState::Down) => {}
                Ok(LivenessState::Silent) if !may_be_handshaking(attempt) => {}
                Ok(_) => least = Some(attempt.waited.min(least.unwrap_or(Duration::MAX))),
                Err(_) => self.failed.push(attempt.member()),
            }
            state.is_ok()
        });
        least
    }

    fn deserves_hedge(&self, waited: Duration, now: Instant) -> bool {
        let delay = self.shared.load.lock().hedge_delay(self.piece.into.len());
        if waited >= delay.max(QUIET) {
            // The manager may know by now that the member is slow.
            self.shared.table.refresh_soon();
        }
        let is_avoided =
            |attempt: &Attempt| self.shared.table.view().avoid.contains(&attempt.member().target);
        let is_stalled = |Attempt { call, .. }: &Attempt| {
            let handshake_limit = || HANDSHAKE_STALLED_AFTER + self.shared.liveness.handshake_allowance(now);
            call.quiet_for(now) >= if call.has_begun() { STALLED_AFTER } else { handshake_limit() }
        };
        waited >= delay * STALLED_DELAYS && self.attempts.iter().all(is_stalled)
            || waited >= delay
                && !self.attempts.iter().any(|attempt| attempt.will_end_within(delay, now))
                && (self.attempts.iter().all(is_avoided)
                    || !self.is_in_a_crowd && waited >= OVERDUE_AFTER
                    || !self.is_in_a_crowd && self.shared.load.lock().spend_hedge())
            || self.attempts.last().is_some_and(|newest| {
                newest.held_up_for()
                    >= if self.is_in_a_crowd { delay.max(HEDGE_IN_A_CROWD_AFTER) } else { HEDGE_AFTER }
                    && self.shared.slow_links.lock().spend_hedge(newest.member().address, now)
            })
    }

    /// The best rated of the members that may be asked now. Silent ones are a last resort.
    fn candidates(&self, now: Instant) -> Vec<Member> {
        let is_asked = |member: &Member| self.attempts.iter().any(|attempt| attempt.member() == *member);
        let rated: Vec<_> = (self.chain.members.iter())
            .filter(|member| !self.failed.contains(member) && !is_asked(member))
            .map(|&member| (self.shared.liveness.state(member.address, now), member))
            .filter(|(state, _)| *state < LivenessState::Silent || self.attempts.is_empty())
            .map(|(state, member)| ((state.max(self.best_rating(member, now)), state), member))
            .collect();
        let best = rated.iter().map(|(rating, _)| *rating).min();
        rated.into_iter().filter(|(rating, _)| Some(*rating) == best).map(|(_, member)| member).collect()
    }

    /// A slow member, or one that has sent bad bytes, is rated no better than one that is being probed.
    fn best_rating(&self, member: Member, now: Instant) -> LivenessState {
        let is_slow = self.shared.table.view().slow.contains(&member.target)
            || self.shared.slow_links.lock().is_slow(member.address, now);
        if is_slow || self.suspected.contains(&member) {
            LivenessState::Probing
        } else {
            LivenessState::Answering
        }
    }

    /// How many readers a member reported, if it has refused this read as overloaded.
    fn readers_at(&self, member: Member) -> Option<u32> {
        self.overloaded.iter().find(|(_, overloaded)| *overloaded == member).map(|&(readers, _)| readers)
    }

    fn launch(&mut self, candidates: &[Member]) {
        self.ask(candidates, self.piece.into.len(), self.attempts.is_empty());
    }

    /// Starts an attempt. Each member may refuse the read once as overloaded. When all have, the one with the fewest
    /// readers must serve it.
    fn ask(&mut self, candidates: &[Member], bytes: usize, may_be_refused: bool) {
        let fewest_readers = candidates.iter().map(|&member| self.readers_at(member)).min().flatten();
        let least_loaded = candidates.iter().filter(|&&member| self.readers_at(member) == fewest_readers);
        let mut targets: Vec<_> = least_loaded.map(|member| member.target).collect();
        if self.is_in_a_crowd {
            targets.shuffle(&mut rand::rng());
        }
        let has_choice = fewest_readers.is_none() && candidates.len() > 1 && may_be_refused;
        let max_readers = has_choice.then(|| self.shared.load.lock().tolerable_readers(bytes)).flatten();
        let home =
            self.piece.chunk.home(targets.iter().copied()).filter(|_| !self.is_hot && !self.is_in_a_crowd);
        let may_be_turned_away = has_choice && home.is_some() && bytes >= MIN_BYTES_TO_TURN_AWAY;
        let max_fellow_readers = may_be_turned_away.then_some(MIN_FELLOW_READERS - 1);
        let chosen = self.shared.load.lock().begin_read(&targets, home, bytes, Instant::now());
        let Some(&member) = candidates.iter().find(|member| Some(member.target) == chosen) else { return };
        if !self.attempts.is_empty() {
            self.shared.counters.lock().hedges += 1;
        }
        let is_fallback = home.is_some_and(|home| home != member.target || !self.overloaded.is_empty());
        let load_guard = LoadGuard { shared: self.shared, member, bytes, is_fallback };
        match Attempt::start(load_guard, self.request(member, bytes), max_readers, max_fellow_readers) {
            Ok(attempt) => self.attempts.push(attempt),
            Err(_) => self.failed.push(member),
        }
    }

    fn request(&self, member: Member, bytes: usize) -> Read {
        let Piece { chunk, offset, known, is_hot, .. } = *self.piece;
        let length = bytes.min(CHUNK_BYTES.saturating_sub(offset) as usize) as u32;
        let verify = self.suspected.contains(&member);
        let known = known.filter(|_| !verify);
        Read {
            route: route(&self.chain, member),
            chunk,
            offset,
            length,
            cached_version: known,
            verify,
            is_hot,
            is_settled: self.inquiry.settled_at == Some(self.chain.version)
                || self.piece.is_for_move && !self.chain.withholds_reads,
        }
    }
}
