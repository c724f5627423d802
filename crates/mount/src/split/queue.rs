//! Gathers the parts of asynchronous calls, which the kernel sends all at once and different threads receive.
//!
//! A request that begins where an unserved one of the same thread and handle ends is taken for its next part. If they are
//! two calls, both are in progress, so serving them as one is right too. The first part *leads*: it serves the others, and
//! hands each its outcome.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use rustix::io::{Errno, Result};

use super::{MAX_WAIT_FOR_CALLER, Part, PartLimits};
use crate::fuse::Request;
use crate::fuse::slots::{Slot, SlotWatch};
use crate::memory::HeldRequest;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The requests that may be parts, from their receipt until they are served.
pub struct Queue {
    limits: PartLimits,
    state: Mutex<State>,
    changed: Condvar,
    /// Returns once [`Self::receive`] has been called for every request that the kernel has handed out.
    pub await_receivers: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

#[derive(Default)]
struct State {
    /// By thread.
    entries: HashMap<u32, Vec<Entry>>,
    /// A short last part is received sooner than the long one before it, whose start is in its receiver's slot by then.
    receivers: Vec<SlotWatch>,
    /// The handles through which a call has been gathered.
    gathering_handles: HashSet<u64>,
    /// Those through which a read has come that is long enough for a part of a cut one.
    long_handles: HashSet<u64>,
    /// The highest number among the reads and writes received.
    last_request: u64,
    /// The first result of [`Queue::last_request`]. No later read was in the kernel's queue when this process began to serve.
    last_inherited: Option<u64>,
}

struct Entry {
    part: Part,
    /// A write's request, once its thread waits.
    held: Option<Arc<HeldRequest>>,
    may_be_early: bool,
    least_size: Option<u64>,
    /// The lowest number among the later reads and writes of its thread that have been received.
    next_request: u64,
    /// It is gathered, and the part after it must wait for its outcome.
    holds_next: bool,
    /// The offset up to which a leader has written its bytes.
    written: Option<u64>,
    /// See [`Queue::keep_place`].
    is_suspended: bool,
    stage: Stage,
}

enum Stage {
    Unserved,
    Gathered,
    Served(Result<Vec<Bytes>>),
}

/// What a request's thread is to do.
pub enum Turn {
    /// Serve it, after [`Queue::gather`] or [`Queue::leave`].
    Lead,
    /// Answer it with this outcome, which has the bytes of a read.
    Served(Result<Vec<Bytes>>),
}

/// Takes its request out of the queue when it is dropped.
pub struct Ticket<'queue>(&'queue Queue, Part);

/// A later part that a leader has gathered. If it is dropped without an outcome, its own thread serves it.
pub struct Follower<'queue> {
    queue: &'queue Queue,
    pub part: Part,
    pub held: Option<Arc<HeldRequest>>,
    /// See [`Queue::note_least_size`].
    pub least_size: Option<u64>,
    outcome: Option<Result<Vec<Bytes>>>,
}

impl State {
    fn of_thread(&mut self, part: &Part) -> impl Iterator<Item = &mut Entry> + use<'_> {
        self.entries.get_mut(&part.header.pid).into_iter().flatten()
    }

    fn entry(&mut self, part: &Part) -> Option<&mut Entry> {
        self.of_thread(part).find(|entry| entry.part.header.unique == part.header.unique)
    }

    fn unserved(&mut self, part: &Part) -> impl Iterator<Item = &mut Entry> + use<'_> {
        self.of_thread(part).filter(|entry| matches!(entry.stage, Stage::Unserved))
    }

    fn insert(&mut self, part: Part, may_be_early: bool) {
        self.last_request = self.last_request.max(part.header.number());
        let numbers = self.of_thread(&part).map(|it| it.part.header.number());
        let next_request = numbers.filter(|&it| it > part.header.number()).min().unwrap_or(u64::MAX);
        let entry = Entry {
            part,
            held: None,
            may_be_early,
            least_size: None,
            next_request,
            holds_next: false,
            written: None,
            is_suspended: false,
            stage: Stage::Unserved,
        };
        self.entries.entry(part.header.pid).or_default().push(entry);
    }
}

impl Queue {
    pub(super) fn new(limits: PartLimits) -> Self {
        Self { limits, state: Mutex::default(), changed: Condvar::new(), await_receivers: OnceLock::new() }
    }

    fn is_followed_by(&self, earlier: &Part, later: &Part) -> bool {
        let call =
            |part: &Part| (part.header.pid, part.header.opcode, part.transfer.handle, part.transfer.flags);
        call(earlier) == call(later)
            && earlier.bytes().end == later.bytes().start
            && earlier.header.unique < later.header.unique
            && self.limits.gathers(earlier)
    }

    /// Call before a request is received into `slot`.
    pub fn expect(&self, slot: &Slot) {
        self.state.lock().receivers.push(slot.watch());
    }

    /// Call after that, with the request if one has come. Without a ticket, the request is no later part of a call.
    pub fn receive(&self, slot: &Slot, request: Option<&Request>) -> Option<Ticket<'_>> {
        let mut state = self.state.lock();
        state.receivers.retain(|watch| watch.index != slot.index);
        let part = Part::of(request?)?;
        state.last_request = state.last_request.max(part.header.number());
        for earlier in state.of_thread(&part).filter(|it| it.part.header.number() < part.header.number()) {
            earlier.next_request = earlier.next_request.min(part.header.number());
        }
        if !part.is_write() && self.limits.is_long(part.transfer.size) {
            state.long_handles.insert(part.transfer.handle);
        }
        let precedes = |earlier: &Part| self.is_followed_by(earlier, &part);
        let may_be_early = state.gathering_handles.contains(&part.transfer.handle)
            || state.receivers.iter().filter_map(|watch| watch.new_request(Part::of)).any(|it| precedes(&it));
        let may_be_part =
            may_be_early || self.limits.gathers(&part) || state.unserved(&part).any(|it| precedes(&it.part));
        may_be_part.then(|| {
            state.insert(part, may_be_early);
            Ticket(self, part)
        })
    }

    /// For a request whose offset shows that it may be a later part, whatever [`Self::receive`] saw.
    pub fn add_later_part(&self, part: Part) -> Ticket<'_> {
        let mut state = self.state.lock();
        match state.entry(&part) {
            Some(entry) => (entry.may_be_early, entry.is_suspended) = (true, false),
            None => state.insert(part, true),
        }
        Ticket(self, part)
    }

    /// Keeps a read's [least size](crate::kernel::least_sizes) for the leader that may serve it.
    pub fn note_least_size(&self, read: &Part, size: u64) {
        self.state.lock().entry(read).into_iter().for_each(|entry| entry.least_size = Some(size));
    }

    /// Waits while an earlier part may still gather this one. `held` is a write's request. An interrupt ends the wait only once
    /// the part before has been suspended, so that a handover suspends all parts of a read or none.
    pub fn await_turn(
        &self,
        part: &Part,
        held: Option<&Arc<HeldRequest>>,
        is_interrupted: impl Fn() -> bool,
    ) -> Turn {
        let mut state = self.state.lock();
        let Some(entry) = state.entry(part) else { return Turn::Lead };
        entry.held = held.cloned();
        if entry.may_be_early {
            drop(state);
            self.await_receivers.get().inspect(|wait| wait());
            state = self.state.lock();
        }
        if state.of_thread(part).nth(1).is_some() {
            self.changed.notify_all();
        }
        let turn = loop {
            let is_in_the_way = |it: &&mut Entry| it.holds_next || matches!(it.stage, Stage::Unserved);
            let before =
                state.of_thread(part).filter(is_in_the_way).find(|it| self.is_followed_by(&it.part, part));
            let before = before.map(|it| it.is_suspended);
            let is_next_taken = before.is_none() && self.has_gathered_follower(&mut state, part);
            match (before, state.entry(part).map(|entry| &entry.stage)) {
                (_, Some(Stage::Served(outcome))) => break Turn::Served(outcome.clone()),
                (None, Some(Stage::Unserved) | None) if !is_next_taken => break Turn::Lead,
                (Some(true), _) if is_interrupted() => return Turn::Served(Err(Errno::INTR)),
                _ => _ = self.changed.wait_for(&mut state, POLL_INTERVAL),
            }
        };
        state.entry(part).into_iter().for_each(|entry| entry.held = None);
        drop(state);
        if matches!(turn, Turn::Served(_)) {
            self.leave(part);
        }
        turn
    }

    /// A leader gives its followers back one by one, and none must go on without those after it.
    fn has_gathered_follower(&self, state: &mut State, part: &Part) -> bool {
        let mut last = *part;
        while let Some(next) = state.of_thread(part).find(|later| self.is_followed_by(&last, &later.part)) {
            match next.stage {
                Stage::Unserved => last = next.part,
                Stage::Gathered => return true,
                Stage::Served(_) => break,
            }
        }
        false
    }

    /// Whether the part after this one has been received, and waits.
    pub fn has_follower(&self, part: &Part) -> bool {
        self.state.lock().unserved(part).any(|later| self.is_followed_by(part, &later.part))
    }

    /// Where the parts from `leader` on end, if the kernel may have more of their call to send.
    pub fn open_end(&self, leader: &Part) -> Option<u64> {
        let received = self.await_earlier_requests();
        let (mut state, mut last) = (self.state.lock(), *leader);
        while let Some(next) = state.unserved(leader).find(|later| self.is_followed_by(&last, &later.part)) {
            last = next.part;
        }
        self.may_go_on(&mut state, &last, received).then(|| last.bytes().end)
    }

    /// Returns a number up to which every request has been received. Later ones can overtake each other.
    fn await_earlier_requests(&self) -> u64 {
        let received = self.state.lock().last_request;
        self.await_receivers.get().inspect(|wait| wait());
        received
    }

    /// A call is complete if its thread has gone on to a request that is not its next part.
    fn may_go_on(&self, state: &mut State, last: &Part, received: u64) -> bool {
        self.limits.gathers(last) && state.entry(last).is_none_or(|entry| entry.next_request > received)
    }

    /// The offset up to which an earlier leader has written this request's bytes.
    pub fn written_of(&self, write: &Part) -> Option<u64> {
        self.state.lock().entry(write)?.written
    }

    /// Takes the parts after `leader`, in order. The kernel must have handed out all that it has queued. `note_last` gets
    /// the last part before any further one can have its turn.
    ///
    /// Also returns whether the call is *open*: its thread `is_submitting`, and may send more of it. The leader must then
    /// [leave](Self::leave) by itself, and any further part waits until the last one has its outcome.
    pub fn gather(
        &self,
        leader: &Part,
        is_submitting: bool,
        note_last: impl FnOnce(&Part),
    ) -> (Vec<Follower<'_>>, bool) {
        let received = self.await_earlier_requests();
        let (mut state, mut last, mut followers) = (self.state.lock(), *leader, Vec::new());
        while let Some(next) = state.unserved(leader).find(|later| self.is_followed_by(&last, &later.part)) {
            (next.stage, last) = (Stage::Gathered, next.part);
            followers.push(Follower {
                queue: self,
                part: last,
                held: None,
                least_size: next.least_size,
                outcome: None,
            });
        }
        note_last(&last);
        let is_open = is_submitting && self.may_go_on(&mut state, &last, received);
        state.entry(&last).into_iter().for_each(|entry| entry.holds_next = is_open);
        if !leader.is_write() && last.bytes().end - leader.bytes().start >= self.limits.shortest_cut() {
            state.long_handles.insert(leader.transfer.handle);
        }
        state.gathering_handles.extend(followers.first().map(|_| leader.transfer.handle));
        // A write that can be neither kept nor spilled waits for memory, which these parts may be holding.
        let deadline = Instant::now() + MAX_WAIT_FOR_CALLER;
        for follower in followers.iter_mut().filter(|_| leader.is_write()) {
            let is_awaited =
                |state: &mut State| state.entry(&follower.part).is_some_and(|it| it.held.is_none());
            self.changed.wait_while_until(&mut state, is_awaited, deadline);
            follower.held = state.entry(&follower.part).and_then(|entry| entry.held.clone());
        }
        drop(state);
        if !is_open {
            self.leave(leader);
        }
        (followers, is_open)
    }

    /// For a read that a handover has suspended, or that a predecessor has left. Its later parts are not served without it.
    pub fn keep_place(&self, read: Part) {
        let mut state = self.state.lock();
        if state.entry(&read).is_none() {
            state.insert(read, true);
        }
        state.entry(&read).into_iter().for_each(|entry| entry.is_suspended = true);
        self.changed.notify_all();
    }

    /// Lets the requests after this one go on without it.
    pub fn leave(&self, part: &Part) {
        let mut state = self.state.lock();
        let Some(entries) = state.entries.get_mut(&part.header.pid) else { return };
        entries.retain(|entry| entry.part.header.unique != part.header.unique);
        if entries.is_empty() {
            state.entries.remove(&part.header.pid);
        } else {
            self.changed.notify_all();
        }
    }

    /// No read that the kernel has handed out has a higher number.
    pub fn last_request(&self) -> u64 {
        self.await_receivers.get().inspect(|wait| wait());
        let state = &mut *self.state.lock();
        state.last_inherited.get_or_insert(state.last_request);
        state.last_request
    }

    /// Whether the read may be a part of a long call. `is_inherited` says that a predecessor has opened its handle.
    pub fn may_be_in_a_long_call(&self, read: &Part, is_inherited: impl FnOnce() -> bool) -> bool {
        let (last, is_inherited) = (self.last_request(), is_inherited());
        let state = self.state.lock();
        state.long_handles.contains(&read.transfer.handle)
            || (is_inherited && read.header.number() <= state.last_inherited.unwrap_or(last))
    }

    pub fn ungathered_writes(&self) -> usize {
        let state = self.state.lock();
        state
            .entries
            .values()
            .flatten()
            .filter(|it| it.part.is_write() && matches!(it.stage, Stage::Unserved))
            .count()
    }

    pub(super) fn release(&self, handle: u64) {
        let mut state = self.state.lock();
        state.gathering_handles.remove(&handle);
        state.long_handles.remove(&handle);
    }
}

impl Follower<'_> {
    pub fn finish(mut self, outcome: Result<Vec<Bytes>>) {
        self.outcome = Some(outcome);
    }

    /// Leaves a write to its own thread. Any of its bytes before `written` have been stored.
    pub fn give_back(self, written: u64) {
        if written > self.part.transfer.offset {
            self.queue.state.lock().entry(&self.part).into_iter().for_each(|it| it.written = Some(written));
        }
    }
}

impl Drop for Follower<'_> {
    fn drop(&mut self) {
        self.held = None;
        if let Some(entry) = self.queue.state.lock().entry(&self.part) {
            entry.stage = self.outcome.take().map_or(Stage::Unserved, Stage::Served);
            entry.holds_next = false;
        }
        self.queue.changed.notify_all();
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        self.0.leave(&self.1);
    }
}
