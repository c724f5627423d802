//! Write-behind, for an owner or under range leases: buffers dirty chunks, and sends many at once to the chains, each
//! on a thread of the pool.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use catena_types::{Buffer, CHUNK_BYTES, Lendable, Moment, Patch, Payload};
use catena_wire::{Bulk, Processor};

use super::behind::WriteBehind;
use super::dirty::{Dirty, Outgoing};
use super::outbox::may_move;
use super::race::Placed;
use super::range_leases::RangeLeases;
use super::resources::{MIN_BUDGET_BYTES, SENDERS, Send};
use crate::budget::Credit;
use crate::chunk_io::StoredChunk;
use crate::client::Core;
use crate::inode::{Inode, State};
use crate::piece::{CHUNK, Piece, indexes};
use crate::{Error, Result};

/// A chunk's patches are sent one after another. With more runs than this, it is quicker to read the bytes between them
/// and send a single patch.
const MAX_PATCHES: usize = 3;
/// Writes up to this size have their own memory and threads, as they do on the storage servers.
pub(super) const SMALL_WRITE_BYTES: usize = 128 << 10;

impl State {
    pub(super) fn write_behind(&mut self) -> Option<WriteBehind<'_>> {
        let Some(owner) = self.owner.as_deref_mut() else {
            return self.shared.ranges.as_deref_mut().map(RangeLeases::write_behind);
        };
        let (outbox, layout) = (&mut owner.outbox, &mut self.layout);
        Some(WriteBehind { epoch: owner.epoch, outbox, sends: &owner.sends, layout })
    }

    /// Whether new chunks come out of space that `fallocate` has set aside.
    pub(super) fn is_preallocated(&self) -> bool {
        self.attributes.preallocated_size >= self.attributes.allocated_bytes.max(1)
    }

    /// How many zeros must lie under the piece, if it is the first write to a preallocated hole. A new chunk uses up the
    /// preallocation for all of its length, so it must take that much of the drives, or other files would get the rest.
    fn padded_length(&mut self, piece: Piece) -> Option<u32> {
        let within_size = self.attributes.size.saturating_sub(piece.index * CHUNK).min(CHUNK) as u32;
        if !self.is_preallocated() || piece.length == within_size || piece.in_chunk().end > within_size {
            return None;
        }
        let WriteBehind { outbox, layout, .. } = self.write_behind()?;
        let has_writes = outbox.buffers.get(&piece.index).is_some_and(|buffer| buffer.has_writes());
        (!has_writes && layout.place(piece.index).is_none()).then_some(within_size)
    }
}

impl Core {
    /// A writer that `is_streaming` is expected to fill the chunk.
    pub(super) fn add_dirty(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut State,
        (piece, bytes): (Piece, &[u8]),
        is_streaming: bool,
        credit: &mut Credit,
    ) {
        if piece.start() < state.punched.end && state.punched.start < piece.start() + u64::from(piece.length)
        {
            state.punched = 0..0;
        }
        let zeros = state.padded_length(piece).map(|length| Dirty::zeros(length, credit));
        let buffer = state
            .write_behind()
            .expect("the caller may buffer")
            .outbox
            .buffers
            .entry(piece.index)
            .or_default();
        let dirty = match buffer.dirty.take().or(zeros) {
            Some(mut dirty) => {
                dirty.write(piece.offset, bytes, credit);
                dirty
            }
            None => Dirty::new(piece.offset, bytes, is_streaming, credit),
        };
        buffer.is_due |= dirty.is_finished(piece.in_chunk().end);
        buffer.dirty = Some(dirty);
        self.advance(inode, state, piece.index);
    }

    /// For the whole of a chunk that is a hole, and has nothing in progress.
    pub(super) fn send_whole(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut State,
        index: u64,
        bytes: Bytes,
    ) {
        let outgoing = Arc::new(Outgoing::whole(bytes));
        state.write_behind().expect("the caller may buffer").outbox.begin_first_send(index, outgoing.clone());
        self.start_send(inode, state, index, outgoing);
    }

    /// Starts the chunk's next send if it is due and may begin. Removes the chunk's buffer if it is idle.
    pub(super) fn advance(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut State, index: u64) {
        let Some(WriteBehind { outbox, layout, .. }) = state.write_behind() else { return };
        let place = layout.place(index);
        let into_outgoing = |mut dirty: Dirty| {
            if place.is_none() {
                dirty.join_with_zeros();
            }
            Arc::new(dirty.into_outgoing())
        };
        let Some(bytes) = outbox.begin_send(index, into_outgoing) else { return };
        self.start_send(inode, state, index, bytes);
    }

    /// For a send that the outbox has begun.
    fn start_send(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut State, index: u64, bytes: Arc<Outgoing>) {
        let WriteBehind { epoch, sends, layout, .. } = state.write_behind().expect("the bytes were buffered");
        self.writes.sending_bytes.fetch_add(bytes.memory_bytes(), Ordering::Relaxed);
        let (place, sends) = (layout.place(index), sends.clone());
        let chunk = place.map(|place| state.frozen.locate(inode.id, index, place));
        let dirty_tail = state.dirty_tail_in(index);
        self.queue(Send { inode: inode.clone(), epoch, index, chunk, dirty_tail, bytes, sends });
        inode.changed.notify_all();
    }

    pub(super) fn send_all(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut State) {
        self.send_within(inode, state, 0..u64::MAX);
    }

    pub(super) fn send_within(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut State, indexes: Range<u64>) {
        let Some(WriteBehind { outbox, .. }) = state.write_behind() else { return };
        for index in outbox.make_due(indexes) {
            self.advance(inode, state, index);
        }
    }

    /// Starts sending all dirty chunks, for a writer that is short of memory. If much is being sent already, the writer
    /// only has to wait, and chunks that are still being filled are better left to fill.
    pub(super) fn make_room(self: &Arc<Self>) {
        let is_stuck = self.writes.overwrites.lock().stuck(Moment::now()) > 0;
        if is_stuck
            || self.writes.sending_bytes.load(Ordering::Relaxed) < self.writes.write_budget.limit_bytes() / 4
        {
            self.inodes.watched().iter().for_each(|inode| self.send_all(inode, &mut inode.state.lock()));
        }
    }

    /// Adds sender threads and budget in place of those that stalled chains hold, and fails the parked sends that were
    /// cancelled.
    pub fn compensate_for_stalls(self: &Arc<Self>, now: Moment) {
        let mut overwrites = self.writes.overwrites.lock();
        let stuck = overwrites.stuck(now);
        let cancelled = overwrites.take_parked_if(|send| send.sends.cancelled.load(Ordering::Relaxed));
        drop(overwrites);
        self.limit_senders(self.writes.senders.has_jobs());
        self.writes.small_senders.resize(SENDERS + stuck);
        self.writes.write_budget.allow_overdraft(if stuck > 0 { MIN_BUDGET_BYTES } else { 0 });
        cancelled.iter().for_each(|send| self.finish(send, Err(Error::stopped())));
    }

    /// Applies the [window](super::window). Sends that wait for a slow or stalled chain do not count against it.
    fn limit_senders(&self, is_writing: bool) {
        let (senders, mut window) = (&self.writes.senders, self.writes.window.lock());
        let now = Moment::now();
        let limit = window.update(self.io.chunks.read_waits(), is_writing, now);
        let limit = match (catena_types::knob(0), catena_types::knob(1)) { (false, false) => 32, (true, false) => limit, (false, true) => limit * 3 / 4, (true, true) => limit / 2 };
        let stalled = self.writes.overwrites.lock().stuck(now);
        senders.resize(SENDERS.min(limit + 2 * senders.stuck_jobs()) + stalled);
    }

    /// Whether a write to `range` could hold its memory for as long as a chain is down. A chain counts as stalled only
    /// a second after its first send. So once any chain has stalled, all that look unhealthy count: their writes would
    /// otherwise use up the overdraft, which is meant for the healthy ones.
    pub(super) fn touches_stalled_chain(&self, state: &State, range: &Range<u64>) -> bool {
        let (overwrites, now) = (self.writes.overwrites.lock(), Moment::now());
        let may_stall = |chain| overwrites.stuck(now) > 0 && !self.io.chunks.looks_healthy(chain);
        let mut places = indexes(range).filter_map(|index| state.layout.place(index));
        places.any(|place| overwrites.is_stalled(place.chain, now) || may_stall(place.chain))
    }

    fn queue(self: &Arc<Self>, send: Send) {
        let (core, writers_processor) = (self.clone(), Processor::current());
        let bytes = send.bytes.runs().iter().map(|run| run.len()).sum();
        let is_small = bytes <= SMALL_WRITE_BYTES && !send.chunk.is_some_and(StoredChunk::is_frozen);
        if !is_small {
            self.writes.window.lock().note_write(bytes);
            self.limit_senders(true);
        }
        if is_small { &self.writes.small_senders } else { &self.writes.senders }.run(move || {
            let bulk = Bulk::for_bytes(send.bytes.runs()[0].len());
            // Leave the writer's processor free for its next call.
            bulk.iter().for_each(|_| writers_processor.migrate_away());
            core.transfer(send);
            if !is_small {
                core.limit_senders(true);
            }
        });
    }

    fn transfer(self: &Arc<Self>, send: Send) {
        let run = &send.bytes.runs()[0];
        // A send that replaces a whole chunk needs nothing of the old one, and may move it off an unhealthy chain.
        let is_replaced = |chunk: &StoredChunk| {
            run.len() == CHUNK_BYTES as usize
                && may_move(chunk.place(), send.epoch)
                && (chunk.is_frozen() || !self.io.chunks.looks_healthy(chunk.chain))
        };
        let Some(chunk) = send.chunk.filter(|chunk| !is_replaced(chunk)) else {
            return self.send_new_chunk(&send, Ok(Payload::checksummed(run.start, send.bytes.bytes(run))));
        };
        let Some(send) = self.writes.overwrites.lock().begin(chunk.chain, send, Moment::now()) else {
            return;
        };
        let leave_chain = || {
            let parked = self.writes.overwrites.lock().end(chunk.chain, Moment::now());
            parked.into_iter().for_each(|send| self.queue(send));
        };
        if chunk.is_frozen() {
            let copy = self.merge_with_stored(&send, chunk);
            let beside = |copy| self.copy_beside(&send.inode, send.epoch, chunk, copy, &send.sends);
            let placed = copy.as_ref().map_or(Ok(None), beside);
            leave_chain();
            return match placed {
                Ok(None) => self.send_new_chunk(&send, copy),
                outcome => self.finish(&send, outcome),
            };
        }
        let outcome = self.overwrite_or_move(&send, chunk);
        leave_chain();
        self.finish(&send, outcome);
    }

    fn send_new_chunk(self: &Arc<Self>, send: &Send, payload: Result<Payload>) {
        let place = |payload| self.place_new_chunk(&send.inode, send.epoch, send.index, payload, &send.sends);
        self.finish(send, payload.and_then(place).map(Some));
    }

    pub(super) fn overwrite(&self, send: &Send, chunk: StoredChunk) -> Result<()> {
        let runs = send.bytes.runs();
        let overwrite = |payload: Payload| {
            let mut patch = Patch::overwrite(payload.offset(), payload.bytes().len() as u32);
            // Cutting off the dirty tail spares the servers from reading the rest of the last block.
            if send.dirty_tail == Some(patch.offset + patch.length) {
                patch.keep = patch.offset;
            }
            let cancelled = || send.sends.cancelled.load(Ordering::Relaxed);
            // In this order: a rejoin cancels the sends of a lost lease before it makes the session valid.
            let was_leased_at = |moment| send.inode.session.was_valid_at(moment) && !cancelled();
            self.io.interruptibly_unless(&cancelled, |deadline| {
                self.io.patch(chunk, send.epoch, patch, &payload, deadline.under_lease(&was_leased_at))
            })
        };
        let overwrite_each = || {
            runs.iter().try_for_each(|run| overwrite(Payload::checksummed(run.start, send.bytes.bytes(run))))
        };
        if runs.len() <= MAX_PATCHES {
            return overwrite_each();
        }
        let (offset, end) = (runs[0].start, runs[runs.len() - 1].end);
        let mut merged = Buffer::new((end - offset) as usize);
        let piece = Piece { index: send.index, offset, length: end - offset };
        match self.io.fetch_as_writer(piece, Some(chunk), &mut merged) {
            // The runs may avoid the lost block, or replace it.
            Err(error) if error.is_corrupt() => return overwrite_each(),
            outcome => outcome?,
        };
        send.bytes.view().overlay(offset, &mut merged);
        overwrite(Payload::checksummed(offset, merged.freeze_lendable()))
    }

    /// `outcome` says where the chunk went, if it is a new one.
    fn finish(self: &Arc<Self>, send: &Send, outcome: Result<Option<Placed>>) {
        let Send { inode, epoch, index, .. } = send;
        self.writes.sending_bytes.fetch_sub(send.bytes.memory_bytes(), Ordering::Relaxed);
        let state = &mut *inode.state.lock();
        let Some(behind) = state.write_behind().filter(|it| Arc::ptr_eq(it.sends, &send.sends)) else {
            return;
        };
        let error = outcome.as_ref().err().cloned();
        behind.outbox.end_send(*index, outcome.unwrap_or(None), behind.layout);
        match error {
            Some(error) if state.owner.is_some() => self.fail_owner(inode, state, *epoch, error),
            Some(error) => self.fail_ranges(inode, state, error),
            // A writer that waits for its sends has not stopped using its lease.
            None => state.shared.last_used = Moment::now(),
        }
        self.advance(inode, state, *index);
        inode.changed.notify_all();
    }
}
