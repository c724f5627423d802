//! The joiner's side of a resync.
//!
//! A *pass* walks the tail's index and the joiner's own side by side, a page at a time, and fetches each
//! chunk on which they differ. So an empty drive, an old one and one that missed a second of writes are
//! all the same case, and each costs the bytes that it lacks. The first pass runs in the background. For
//! the second the joiner is in the write path, so whatever changes behind its cursor reaches it live,
//! and when that pass ends the joiner holds everything.
//!
//! Each page comes with digests of the ranges that follow it. Where the joiner's own digest is the same, listing the
//! range would have shown no difference, so the cursor skips it. A pass after a short outage thus reads little more
//! than the pages that changed.
//!
//! Of a chunk that was only overwritten in places, just those places are sent. In the background the joiner
//! fetches from whichever member owes it least, so a repair draws on all the drives that survive.
//!
//! A copy cannot overtake a live write, because the two exclude each other chunk by chunk: no fetch
//! starts while a live write of the chunk is pending here, and a live write that meets a fetch, or lacks
//! its base, is held until the copy has landed. The tail cannot commit it meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catena_types::heartbeat::Note;
use catena_types::sabotage::Bug;
use catena_types::{ChunkId, ChunkState, Member, Moment, Payload, RangeDigest, Version};

use crate::replica::Step;
use crate::{Action, CopyScope, Message, Replica, Stage};

/// Background copies that may be in transit or on their way to the disk.
const COPY_WINDOW: usize = 4;
const LIST_RETRY: Duration = Duration::from_millis(100);
const FETCH_RETRY: Duration = Duration::from_millis(500);
/// A member that answers a fetch this many times and sends no copy may have a stalled drive.
const ASKS_OF_ONE_SOURCE: u32 = 60;
const GIVE_UP_AFTER_TICKS: u32 = 100;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Join {
    /// Everything up to here has been compared.
    cursor: Option<ChunkId>,
    compared_all: bool,
    /// Most of the last page differed, so digests would be wasted on the next.
    is_far_behind: bool,
    caught_up: bool,
    /// It has kept a version that is newer than its source's.
    is_ahead: bool,
    last_nonce: u64,
    listing: Option<Asked>,
    /// Chunks that may differ, and are yet to be fetched.
    wanted: BTreeSet<ChunkId>,
    fetching: BTreeMap<ChunkId, Fetching>,
    /// Live writes that wait for a copy.
    held: BTreeMap<ChunkId, (Stage, Payload)>,
    unanswered_ticks: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Asked {
    nonce: u64,
    retry_at: Moment,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Fetching {
    asked: Asked,
    source: Member,
    asks: u32,
    /// The source has said nothing since it was last asked.
    is_unanswered: bool,
}

impl Fetching {
    /// Moves on to the next of `sources` if this one is silent or stuck.
    fn next_source(&mut self, sources: &[Member]) -> Member {
        if self.is_unanswered || self.asks >= ASKS_OF_ONE_SOURCE {
            let next = sources.iter().skip_while(|member| **member != self.source).nth(1);
            self.source = *next.or(sources.first()).unwrap_or(&self.source);
            self.asks = 0;
        }
        self.asks += 1;
        self.is_unanswered = true;
        self.source
    }
}

impl Join {
    /// `uncertain` are the chunks that a comparison of committed versions would misjudge: orphans, and
    /// copies that an earlier pass has yet to land.
    pub fn new(uncertain: impl Iterator<Item = ChunkId>) -> Self {
        Self { wanted: uncertain.collect(), ..Self::default() }
    }

    pub fn outcome(&self) -> Option<Note> {
        self.caught_up.then_some(if self.is_ahead { Note::Ahead } else { Note::CaughtUp })
    }

    pub fn heard_from(&mut self, member: Member, is_tail: bool) {
        if is_tail || self.listing.is_none() {
            self.unanswered_ticks = 0;
        }
        for fetching in self.fetching.values_mut().filter(|fetching| fetching.source == member) {
            fetching.is_unanswered = false;
        }
    }

    /// Among equals the last, so that the tail serves a chain with just one chunk to copy.
    fn least_busy(&self, sources: &[Member]) -> Option<Member> {
        let owed = |member: &&Member| self.fetching.values().filter(|it| it.source == **member).count();
        sources.iter().rev().min_by_key(owed).copied()
    }

    fn new_question(&mut self) -> Asked {
        self.last_nonce += 1;
        Asked { nonce: self.last_nonce, retry_at: Moment::ZERO }
    }

    /// Ends a fetch, if this is the answer to it.
    fn end_fetch(&mut self, nonce: u64, chunk: ChunkId) -> bool {
        self.fetching.get(&chunk).is_some_and(|fetching| fetching.asked.nonce == nonce)
            && self.fetching.remove(&chunk).is_some()
    }
}

impl Replica {
    /// Runs after every step: starts whatever can start, and repeats whatever is overdue.
    pub(crate) fn continue_join(&mut self, step: &mut Step) {
        let Some(mut join) = self.round.join.take() else { return };
        self.start_fetches(&mut join);
        if join.wanted.len() < self.limits.page_chunks && join.listing.is_none() && !join.compared_all {
            join.listing = Some(join.new_question());
        }
        self.ask_source(step, &mut join);
        join.caught_up |= join.compared_all
            && join.wanted.is_empty()
            && join.fetching.is_empty()
            && self.installing.is_empty();
        self.round.join = Some(join);
    }

    pub(crate) fn count_source_silence(&mut self) {
        if let Some(join) = &mut self.round.join
            && (join.listing.is_some() || !join.fetching.is_empty())
        {
            join.unanswered_ticks = join.unanswered_ticks.saturating_add(1);
            self.round.broken |= join.unanswered_ticks >= GIVE_UP_AFTER_TICKS;
        }
    }

    pub(crate) fn take_page(
        &mut self,
        step: &mut Step,
        nonce: u64,
        theirs: Vec<(ChunkId, Version)>,
        is_last: bool,
        their_digests: &[RangeDigest],
    ) {
        let Some(join) = &mut self.round.join else { return };
        if join.listing.take_if(|asked| asked.nonce == nonce).is_none() {
            return;
        }
        let ours = step.index.list(join.cursor, self.limits.page_chunks);
        // Each page vouches for its own span only, so the comparison stops at the nearer end.
        let their_end = theirs.last().filter(|_| !is_last);
        let our_end = ours.last().filter(|_| ours.len() == self.limits.page_chunks);
        let end = their_end.into_iter().chain(our_end).map(|(chunk, _)| *chunk).min();
        let (theirs, ours) = (BTreeSet::from_iter(theirs), BTreeSet::from_iter(ours));
        let differing = theirs.symmetric_difference(&ours).map(|(chunk, _)| *chunk);
        let differing = BTreeSet::from_iter(differing.filter(|chunk| end.is_none_or(|end| *chunk <= end)));
        join.is_far_behind = 2 * differing.len() > self.limits.page_chunks;
        join.wanted.extend(differing);
        join.cursor = end.map(|end| skip_equal_ranges(step, end, their_digests));
        join.compared_all = end.is_none();
    }

    pub(crate) fn take_keep(&mut self, step: &mut Step, nonce: u64, chunk: ChunkId) {
        if self.round.join.as_mut().is_some_and(|join| join.end_fetch(nonce, chunk)) {
            self.resume_held(step, chunk);
        }
    }

    pub(crate) fn take_behind(&mut self, nonce: u64, chunk: ChunkId) {
        if let Some(join) = &mut self.round.join {
            join.is_ahead |= join.end_fetch(nonce, chunk);
        }
    }

    /// Commit marks are lazy, so after a crash most orphans are writes that did commit. An orphan stays as it
    /// is for as long as its fetch lasts.
    pub(crate) fn take_confirm(&mut self, step: &mut Step, nonce: u64, chunk: ChunkId) {
        if let Some(join) = &mut self.round.join
            && join.end_fetch(nonce, chunk)
        {
            join.wanted.insert(chunk);
            if let Some(orphan) = self.pending.remove(&chunk) {
                step.index.commit(chunk, orphan.state.version);
            }
        }
    }

    pub(crate) fn take_copy(
        &mut self,
        step: &mut Step,
        nonce: u64,
        chunk: ChunkId,
        state: Option<ChunkState>,
        scope: CopyScope,
        payload: Payload,
    ) {
        let length = match (&state, &scope) {
            (_, CopyScope::Whole { .. }) => Some(state.as_ref().map_or(0, |state| state.length as usize)),
            (Some(state), &CopyScope::Since(base))
                if step.index.state(chunk).is_some_and(|it| it.version == base) =>
            {
                state.changed_since(base).map(|ranges| ranges.iter().map(ExactSizeIterator::len).sum())
            }
            _ => None,
        };
        let is_complete = payload.offset() == 0 && Some(payload.bytes().len()) == length;
        if is_complete && self.round.join.as_mut().is_some_and(|join| join.end_fetch(nonce, chunk)) {
            self.installing.insert(chunk);
            step.actions.push(Action::Install { chunk, state, scope, payload });
        }
    }

    pub(crate) fn installed(&mut self, step: &mut Step, chunk: ChunkId, fitted: bool) {
        self.installing.remove(&chunk);
        if fitted {
            self.pending.remove(&chunk);
        }
        if self.round.join.is_some() {
            self.round.broken |= !fitted;
        } else {
            // An heir may have become the only member meanwhile.
            self.advance(step, chunk);
        }
        self.resume_held(step, chunk);
    }

    /// Whether what this joiner holds of the chunk is in doubt, or about to be replaced.
    pub(crate) fn is_being_copied(&self, chunk: ChunkId) -> bool {
        self.round.join.as_ref().is_some_and(|join| {
            (join.fetching.contains_key(&chunk) && !Bug::CopyOvertakesWrite.is_on())
                || self.installing.contains(&chunk)
                || self.pending.contains_key(&chunk)
        })
    }

    pub(crate) fn hold_for_copy(&mut self, stage: Stage, payload: Payload) {
        let (Some(join), chunk) = (&mut self.round.join, stage.chunk) else { return };
        if join.held.get(&chunk).is_some_and(|(held, _)| held.state.version >= stage.state.version) {
            return;
        }
        match join.fetching.get_mut(&chunk) {
            // Ask again at once: the copy has become urgent.
            Some(fetching) => fetching.asked.retry_at = Moment::ZERO,
            None => drop(join.wanted.insert(chunk)),
        }
        join.held.insert(chunk, (stage, payload));
    }

    pub(crate) fn is_holding(&self, chunk: ChunkId, version: Version) -> bool {
        let held = self.round.join.as_ref().and_then(|join| join.held.get(&chunk));
        held.is_some_and(|(stage, _)| stage.state.version == version)
    }

    fn resume_held(&mut self, step: &mut Step, chunk: ChunkId) {
        if let Some((stage, payload)) = self.round.join.as_mut().and_then(|join| join.held.remove(&chunk)) {
            self.take_stage(step, stage, payload);
        }
    }

    fn start_fetches(&self, join: &mut Join) {
        let free_window = COPY_WINDOW.saturating_sub(join.fetching.len() + self.installing.len());
        let urgent = join.held.keys().filter(|chunk| join.wanted.contains(chunk));
        let candidates: Vec<_> = urgent.chain(join.wanted.iter().take(free_window)).copied().collect();
        for chunk in candidates {
            let pending = self.pending.get(&chunk);
            if pending.is_some_and(|pending| !pending.is_orphan()) {
                // A live write that replaces the chunk whole needs no base, so what lies under it may be
                // stale. The chunk stays wanted until the write has committed.
                join.held.remove(&chunk);
            } else if pending.is_none_or(|orphan| orphan.is_resting_orphan())
                && !self.installing.contains(&chunk)
                && !join.fetching.contains_key(&chunk)
                && let Some(source) = join.least_busy(self.sources())
            {
                join.wanted.remove(&chunk);
                let asked = join.new_question();
                join.fetching.insert(chunk, Fetching { asked, source, asks: 0, is_unanswered: false });
            }
        }
    }

    fn ask_source(&self, step: &mut Step, join: &mut Join) {
        let (tail, now) = (self.chain.tail(), step.now);
        if let Some(asked) = join.listing.as_mut().filter(|asked| now >= asked.retry_at) {
            asked.retry_at = now + LIST_RETRY;
            self.send(
                step,
                tail,
                Message::List { nonce: asked.nonce, after: join.cursor, with_digests: !join.is_far_behind },
            );
        }
        for (&chunk, fetching) in join.fetching.iter_mut().filter(|(_, it)| now >= it.asked.retry_at) {
            fetching.asked.retry_at = now + FETCH_RETRY;
            let fetch = Message::Fetch {
                nonce: fetching.asked.nonce,
                chunk,
                have: step.index.state(chunk).map(|state| state.version),
                orphan: self.pending.get(&chunk).map(|orphan| orphan.state.version),
                urgent: join.held.contains_key(&chunk),
            };
            self.send(step, fetching.next_source(self.sources()), fetch);
        }
    }
}

/// Moves the cursor past the ranges that both sides hold alike, up to the first that differs.
fn skip_equal_ranges(step: &mut Step, mut cursor: ChunkId, theirs: &[RangeDigest]) -> ChunkId {
    if theirs.is_empty() {
        return cursor;
    }
    for (ours, theirs) in step.index.digests(Some(cursor), theirs.len()).iter().zip(theirs) {
        if ours != theirs || ours.after > Some(cursor) {
            break;
        }
        cursor = ours.last;
    }
    cursor
}
