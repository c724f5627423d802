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
//! If a chunk was only partly overwritten, just the changed ranges are sent. In the background pass, the joiner fetches
//! from the member with the fewest of its fetches outstanding, so a repair uses all the surviving drives.
//!
//! A copy cannot overtake a live write, because the two exclude each other chunk by chunk: no fetch
//! starts while a live write of the chunk is pending here, and a live write that meets a fetch, or lacks
//! its base, is held until the copy has landed. The tail cannot commit it meanwhile.
//!
//! A fence settles all of its file's writes. So if a [prevailing](JoinStage::Prevailing) joiner has a fence but lacks an
//! earlier write, the chain had dropped that write before it was rolled back. The joiner then keeps its own bytes, and
//! gives them the fence's version, so that they win every later comparison too. It copies fences last, because a later
//! fence replaces that evidence.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catena_types::heartbeat::Note;
use catena_types::sabotage::Bug;
use catena_types::{ChunkId, ChunkState, InodeId, JoinStage, Member, Moment, Payload, RangeDigest, Version};

use crate::replica::Step;
use crate::{Action, CopyScope, Message, Replica, Stage};

/// Background copies that may be in transit or on their way to the disk.
const COPY_WINDOW: usize = 4;
const LIST_RETRY: Duration = Duration::from_millis(100);
const FETCH_RETRY: Duration = Duration::from_millis(500);
/// A member that answers a fetch this many times and sends no copy may have a stalled drive.
const MAX_TRIES_PER_SOURCE: u32 = 60;
const GIVE_UP_AFTER_TICKS: u32 = 100;

/// A joiner's progress through one pass.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Join {
    /// Everything up to here has been compared.
    cursor: Option<ChunkId>,
    compared_all: bool,
    /// Most of the last page differed, so digests would be wasted on the next.
    is_far_behind: bool,
    caught_up: bool,
    /// The joiner has kept a version that is newer than its source's.
    is_ahead: bool,
    /// It has kept bytes that are older, because the source's is a fenced write.
    has_refused_fenced_write: bool,
    /// The files whose fences a prevailing joiner has taken from the members. Those say nothing of its own chunks.
    copied_fences: BTreeSet<InodeId>,
    /// The fences that a prevailing joiner will want once all other chunks are settled.
    postponed_fences: BTreeSet<ChunkId>,
    is_copying_fences: bool,
    /// An unreconciled replica had no room for a copy. It cannot become a member, but finishes the comparison.
    lacks_room: bool,
    last_nonce: u64,
    listing: Option<OutstandingRequest>,
    /// Chunks that may differ, and are yet to be fetched.
    wanted: BTreeSet<ChunkId>,
    fetching: BTreeMap<ChunkId, Fetching>,
    /// Live writes that wait for a copy.
    held: BTreeMap<ChunkId, (Stage, Payload)>,
    unanswered_ticks: u32,
}

/// A `List` or `Fetch` that has no reply yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct OutstandingRequest {
    nonce: u64,
    retry_at: Moment,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Fetching {
    request: OutstandingRequest,
    source: Member,
    tries: u32,
    /// The source has said nothing since it was last asked.
    is_unanswered: bool,
    /// Looked up when the fetch starts, since the copy of a later fence may overtake this one.
    fenced_at: Option<Version>,
}

impl Fetching {
    /// Moves on to the next of `sources` if this one is silent or stuck.
    fn next_source(&mut self, sources: &[Member]) -> Member {
        if self.is_unanswered || self.tries >= MAX_TRIES_PER_SOURCE {
            let next = sources.iter().skip_while(|member| **member != self.source).nth(1);
            self.source = *next.or(sources.first()).unwrap_or(&self.source);
            self.tries = 0;
        }
        self.tries += 1;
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

    pub fn notes(&self) -> &'static [Note] {
        match (self.is_ahead, self.lacks_room) {
            _ if !self.caught_up => &[],
            (false, false) => &[Note::CaughtUp],
            (true, false) if self.has_refused_fenced_write => &[Note::Ahead, Note::FencedWriteRefused],
            (true, false) => &[Note::Ahead],
            (false, true) => &[Note::CaughtUp, Note::Broken],
            (true, true) => &[Note::Broken],
        }
    }

    pub fn record_message_from(&mut self, member: Member, is_tail: bool) {
        if is_tail || self.listing.is_none() {
            self.unanswered_ticks = 0;
        }
        for fetching in self.fetching.values_mut().filter(|fetching| fetching.source == member) {
            fetching.is_unanswered = false;
        }
    }

    /// The source with the fewest fetches outstanding. A tie goes to the last, so a single chunk is fetched from the
    /// tail.
    fn least_busy(&self, sources: &[Member]) -> Option<Member> {
        let outstanding =
            |member: &&Member| self.fetching.values().filter(|it| it.source == **member).count();
        sources.iter().rev().min_by_key(outstanding).copied()
    }

    /// Whether a live write waits for a copy that has been asked for too often. There is no other source to ask.
    fn holds_write_in_vain(&self) -> bool {
        let mut fetches = self.held.keys().filter_map(|chunk| self.fetching.get(chunk));
        fetches.any(|fetching| fetching.tries >= MAX_TRIES_PER_SOURCE)
    }

    fn postpone_fences(&mut self, is_installing: bool) {
        self.postponed_fences
            .extend(self.wanted.extract_if(.., |chunk| chunk.is_fence() && !self.held.contains_key(chunk)));
        if self.compared_all && self.wanted.is_empty() && self.fetching.is_empty() && !is_installing {
            (self.wanted, self.is_copying_fences) = (std::mem::take(&mut self.postponed_fences), true);
        }
    }

    fn new_request(&mut self) -> OutstandingRequest {
        self.last_nonce += 1;
        OutstandingRequest { nonce: self.last_nonce, retry_at: Moment::ZERO }
    }

    /// Ends a fetch, if this is the answer to it.
    fn end_fetch(&mut self, nonce: u64, chunk: ChunkId) -> bool {
        self.fetching.get(&chunk).is_some_and(|fetching| fetching.request.nonce == nonce)
            && self.fetching.remove(&chunk).is_some()
    }
}

impl Replica {
    /// Runs after every step: starts whatever can start, and repeats whatever is overdue.
    pub(crate) fn continue_join(&mut self, step: &mut Step) {
        let Some(mut join) = self.per_version.join.take() else { return };
        if self.is_prevailing() && !join.is_copying_fences {
            join.postpone_fences(!self.installing.is_empty());
        }
        self.start_fetches(step, &mut join);
        // The request after the last page gets the heirs dropped, so it waits until the rest is on the disk.
        let has_room = if self.keeps_heirs_during_copy() {
            join.wanted.is_empty() && join.fetching.is_empty() && self.installing.is_empty()
        } else {
            join.wanted.len() < self.limits.page_chunks
        };
        if has_room && join.listing.is_none() && !join.compared_all {
            join.listing = Some(join.new_request());
        }
        self.ask_source(step, &mut join);
        join.caught_up |= join.compared_all
            && join.wanted.is_empty()
            && join.fetching.is_empty()
            && self.installing.is_empty();
        self.per_version.join = Some(join);
    }

    pub(crate) fn count_source_silence(&mut self) {
        if let Some(join) = &mut self.per_version.join
            && (join.listing.is_some() || !join.fetching.is_empty())
        {
            join.unanswered_ticks = join.unanswered_ticks.saturating_add(1);
            self.per_version.broken |= join.unanswered_ticks >= GIVE_UP_AFTER_TICKS;
            // The tail may be unable to read or repair its copy. The write commits once this joiner has left.
            self.per_version.broken |= join.holds_write_in_vain() && self.chain.takes_writes();
        }
    }

    pub(crate) fn on_page(
        &mut self,
        step: &mut Step,
        nonce: u64,
        theirs: Vec<(ChunkId, Version)>,
        is_last: bool,
        their_digests: &[RangeDigest],
    ) {
        let Some(join) = &mut self.per_version.join else { return };
        if join.listing.take_if(|request| request.nonce == nonce).is_none() {
            return;
        }
        let ours = step.index.list(join.cursor, self.limits.page_chunks);
        // Each page covers only its own range of chunks, so the comparison stops where the first of the two ends.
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

    pub(crate) fn on_keep(&mut self, step: &mut Step, nonce: u64, chunk: ChunkId) {
        if self.per_version.join.as_mut().is_some_and(|join| join.end_fetch(nonce, chunk)) {
            self.resume_held(step, chunk);
        }
    }

    pub(crate) fn on_behind(&mut self, nonce: u64, chunk: ChunkId) {
        if let Some(join) = &mut self.per_version.join {
            join.is_ahead |= join.end_fetch(nonce, chunk);
        }
    }

    /// Commits are recorded lazily, so after a crash most orphans are writes that the chain did commit. An orphan does
    /// not change while its fetch is outstanding, so it is still the version that was confirmed.
    pub(crate) fn on_confirm(&mut self, step: &mut Step, nonce: u64, chunk: ChunkId) {
        if let Some(join) = &mut self.per_version.join
            && join.end_fetch(nonce, chunk)
        {
            join.wanted.insert(chunk);
            if let Some(orphan) = self.pending.remove(&chunk) {
                step.index.commit(chunk, orphan.state.version);
            }
        }
    }

    pub(crate) fn on_copy(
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
        let is_prevailing = self.is_prevailing();
        let Some(join) = self.per_version.join.as_mut().filter(|_| is_complete) else { return };
        let fenced_at = join.fetching.get(&chunk).and_then(|it| it.fenced_at);
        if !join.end_fetch(nonce, chunk) {
            return;
        }
        if let Some((offered, fence)) = state.as_ref().map(|it| it.version).zip(fenced_at)
            && offered < fence
            // Otherwise the joiner may lack the write because an earlier rollback lost it.
            && offered.chain.last_rollback() == fence.chain.last_rollback()
            && let Some(own) = step.index.state(chunk).filter(|own| own.version < offered)
            && !self.pending.contains_key(&chunk)
            && !join.held.contains_key(&chunk)
        {
            (join.is_ahead, join.has_refused_fenced_write) = (true, true);
            let state = Some(ChunkState { version: fence, overwrites: Vec::new(), ..own });
            let (scope, payload) = (CopyScope::Since(fence), Payload::default());
            self.installing.insert(chunk);
            return step.actions.push(Action::Install { chunk, state, scope, payload });
        }
        join.copied_fences.extend((is_prevailing && chunk.is_fence()).then_some(chunk.inode));
        self.installing.insert(chunk);
        step.actions.push(Action::Install { chunk, state, scope, payload });
    }

    fn is_prevailing(&self) -> bool {
        self.chain.joiner.is_some_and(|joiner| joiner.stage == JoinStage::Prevailing)
    }

    /// The version of the fence that a prevailing joiner took on the chunk's file before the chain was rolled back.
    fn fenced_before_rollback(&self, step: &mut Step, join: &Join, chunk: ChunkId) -> Option<Version> {
        if !self.is_prevailing() || join.copied_fences.contains(&chunk.inode) {
            return None;
        }
        let fence = ChunkId::fence_of(chunk.inode);
        let staged = self.pending.get(&fence).filter(|it| it.is_orphan()).map(|it| it.state.version);
        let version = staged.or_else(|| Some(step.index.state(fence)?.version))?;
        (version.chain < self.chain.version.last_rollback()?).then_some(version)
    }

    pub(crate) fn installed(&mut self, step: &mut Step, chunk: ChunkId, fitted: bool) {
        self.installing.remove(&chunk);
        if fitted {
            self.pending.remove(&chunk);
        }
        if let Some(join) = &mut self.per_version.join {
            join.lacks_room |= !fitted;
            let may_go_on = self.chain.unreconciled.contains(&self.me) && !Bug::FullReplicaAwaited.is_on();
            self.per_version.broken |= !fitted && !may_go_on;
        } else {
            // An heir may have become the only member meanwhile.
            self.advance(step, chunk);
        }
        self.resume_held(step, chunk);
    }

    /// Whether what this joiner holds of the chunk is uncertain, or about to be replaced.
    pub(crate) fn is_being_copied(&self, chunk: ChunkId) -> bool {
        self.per_version.join.as_ref().is_some_and(|join| {
            (join.fetching.contains_key(&chunk) && !Bug::CopyOvertakesWrite.is_on())
                || self.installing.contains(&chunk)
                || self.pending.contains_key(&chunk)
        })
    }

    pub(crate) fn hold_for_copy(&mut self, stage: Stage, payload: Payload) {
        let (Some(join), chunk) = (&mut self.per_version.join, stage.chunk) else { return };
        // The copy that this write needs may never fit.
        self.per_version.broken |= join.lacks_room;
        if join.held.get(&chunk).is_some_and(|(held, _)| held.state.version >= stage.state.version) {
            return;
        }
        match join.fetching.get_mut(&chunk) {
            // Ask again at once: the copy has become urgent. Until now it may have been giving way to clients.
            Some(fetching) => {
                fetching.request.retry_at = Moment::ZERO;
                if !join.held.contains_key(&chunk) {
                    fetching.tries = 0;
                }
            }
            None => drop(join.wanted.insert(chunk)),
        }
        join.held.insert(chunk, (stage, payload));
    }

    pub(crate) fn is_holding(&self, chunk: ChunkId, version: Version) -> bool {
        let held = self.per_version.join.as_ref().and_then(|join| join.held.get(&chunk));
        held.is_some_and(|(stage, _)| stage.state.version == version)
    }

    fn resume_held(&mut self, step: &mut Step, chunk: ChunkId) {
        if let Some((stage, payload)) =
            self.per_version.join.as_mut().and_then(|join| join.held.remove(&chunk))
        {
            self.on_stage(step, stage, payload);
        }
    }

    fn start_fetches(&self, step: &mut Step, join: &mut Join) {
        let free_window = COPY_WINDOW.saturating_sub(join.fetching.len() + self.installing.len());
        let urgent = join.held.keys().filter(|chunk| join.wanted.contains(chunk));
        let candidates: Vec<_> = urgent.chain(join.wanted.iter().take(free_window)).copied().collect();
        for chunk in candidates {
            let pending = self.pending.get(&chunk);
            if pending.is_some_and(|pending| !pending.is_orphan()) {
                // A live write that replaces the chunk whole needs no base, so what lies under it may be
                // stale. The chunk stays wanted until the write has committed.
                join.held.remove(&chunk);
            } else if pending.is_none_or(|orphan| orphan.is_idle_orphan())
                && !self.installing.contains(&chunk)
                && !join.fetching.contains_key(&chunk)
                && let Some(source) = join.least_busy(self.sources())
            {
                join.wanted.remove(&chunk);
                let (request, fenced_at) =
                    (join.new_request(), self.fenced_before_rollback(step, join, chunk));
                join.fetching
                    .insert(chunk, Fetching { request, source, tries: 0, is_unanswered: false, fenced_at });
            }
        }
    }

    fn ask_source(&self, step: &mut Step, join: &mut Join) {
        let (tail, now) = (self.chain.tail(), step.now);
        if let Some(request) = join.listing.as_mut().filter(|request| now >= request.retry_at) {
            request.retry_at = now + LIST_RETRY;
            self.send(
                step,
                tail,
                Message::List { nonce: request.nonce, after: join.cursor, with_digests: !join.is_far_behind },
            );
        }
        for (&chunk, fetching) in join.fetching.iter_mut().filter(|(_, it)| now >= it.request.retry_at) {
            fetching.request.retry_at = now + FETCH_RETRY;
            let fetch = Message::Fetch {
                nonce: fetching.request.nonce,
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
