//! Write-behind in a shared file, under *range leases*.
//!
//! A sequential writer leases the holes ahead of it. It buffers its writes to them, and [sends](super::send) each chunk
//! to a chain of its own choice, as an owner does. It *publishes* the chunks at a sync, or when meta recalls them
//! because someone needs those chunks or the file's size. This host's own reads and `stat` calls go through such a
//! recall too.
//!
//! Invariants:
//! - The inode's layout and size hold only what has been published, so the rest of the client treats a leased chunk as
//!   a hole and asks meta about it.
//! - A chunk takes no write from the moment its publication begins. Afterwards it is written through, like any other.
//! - A call's parts are written in ascending order, so a reader of a growing file never sees zeros in their place.
//! - A call is not split into parts past the end of the file, or a `stat` could show a size at which no call ended.
//! - Consecutive chunks past the size are published together, so losing this host leaves no hole before the new end.
//! - Once a send has failed nothing more is published. Open handles report the failure, and meta fences the file.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use catena_types::{Epoch, Moment};
use catena_wire::meta::{self, LeaseMode, Operation, Reply, Want};

use super::behind::Sends;
use super::owner::record_dropped_writes;
use super::range_leases::{RangeLeases, Written};
use super::shared::pinning_mode;
use super::zero_copy::Uncopied;
use super::{Write, range_of};
use crate::client::Core;
use crate::inode::{Guard, Inode, State};
use crate::piece::{CHUNK, indexes};
use crate::{Error, Result, interrupt};

/// A shorter sequence of writes is written through, since another host is likely to need the same chunk.
const MIN_STREAM_BYTES: u64 = CHUNK / 2;
/// A lease reaches ahead by twice what its writer has written in sequence, within these bounds, in chunks.
const AHEAD: std::ops::RangeInclusive<u64> = 8..=256;
/// If a call's leases are recalled this many times before it can use them, it is written through.
const MAX_REQUESTS_PER_CALL: u8 = 3;

/// How many more range leases one call may request, and how far ahead they should reach.
#[derive(Clone, Copy)]
pub(super) struct LeaseRequests {
    left: u8,
    ahead: u64,
}

/// A long write that begins beyond what the file has stored is probably one host's slice of a file that many write.
pub(super) fn want_for(offset: Option<u64>, length: usize, allocated_bytes: u64) -> Want {
    let is_slice = length as u64 >= MIN_STREAM_BYTES && offset.is_some_and(|offset| offset > allocated_bytes);
    if is_slice { Want::WriteSlice } else { Want::Write }
}

impl State {
    fn leased_chunk(&self, index: u64) -> Option<Written> {
        self.shared.ranges.as_ref()?.chunks.get(&index).copied()
    }

    /// The leases that these sends belong to, unless those have failed or ended.
    fn ranges_of(&mut self, sends: &Arc<Sends>) -> Option<&mut RangeLeases> {
        self.shared.ranges.as_deref_mut().filter(|it| Arc::ptr_eq(&it.sends, sends) && !it.has_failed)
    }
}

impl Write<'_> {
    /// The first call records the write in the file's streams.
    fn lease_requests(&mut self, state: &mut State, offset: u64) -> &mut LeaseRequests {
        let (length, is_synchronous) = (self.bytes.len() as u64, self.is_synchronous());
        self.lease_requests.get_or_insert_with(|| {
            let is_in_hole = state.layout.place(offset / CHUNK).is_none();
            let before = state.streams.extend(&(offset..offset.saturating_add(length)), is_in_hole);
            let is_sequential = before + length >= MIN_STREAM_BYTES;
            let ahead =
                if before == 0 { 0 } else { (2 * before / CHUNK).clamp(*AHEAD.start(), *AHEAD.end()) };
            // A synchronous write would be published at once, and is quicker written through.
            let left = if is_sequential && !is_synchronous { MAX_REQUESTS_PER_CALL } else { 0 };
            LeaseRequests { left, ahead }
        })
    }
}

impl Core {
    /// Buffers the write's first chunks if they are leased, and otherwise writes through up to the first that is.
    pub(super) fn attempt_shared(
        self: &Arc<Self>,
        state: &mut Guard<'_>,
        write: &mut Write,
        offset: u64,
    ) -> Result<Option<u64>> {
        let range = range_of(offset, write.bytes.len() as u64)?;
        if !self.prepare_leases(state, write, &range)? {
            return Ok(None);
        }
        let is_leased = |index| state.leased_chunk(index).is_some();
        let buffers = !range.is_empty() && is_leased(offset / CHUNK);
        let end =
            indexes(&range).find(|&index| is_leased(index) != buffers).map_or(range.end, |it| it * CHUNK);
        if end < range.end && end > state.attributes.size {
            // The file's size would end between the parts for a while.
            write.lease_requests(state, offset).left = 0;
            return self.publish_ranges(&write.file.inode, state, indexes(&range)).map(|()| None);
        } else if buffers {
            return self.buffer_leased(state, write, offset..end);
        }
        let bytes = &write.bytes[..(end - offset) as usize];
        self.write_shared(&write.file.inode, state, offset, bytes, &mut write.progress)?;
        Ok(write.advance(offset, bytes.len()))
    }

    /// Waits for a publication of the write's chunks, or asks for a lease on its holes. Returns false if it did either,
    /// and the write must check its lease again.
    fn prepare_leases(&self, state: &mut Guard<'_>, write: &mut Write, range: &Range<u64>) -> Result<bool> {
        let (inode, needed) = (&write.file.inode, indexes(range));
        if state.shared.ranges.as_ref().is_some_and(|ranges| ranges.is_publishing(&needed)) {
            interrupt::wait(&inode.changed, state)?;
            return Ok(false);
        }
        let requests = write.lease_requests(state, range.start);
        let is_wanted =
            |&index: &u64| state.layout.place(index).is_none() && state.leased_chunk(index).is_none();
        let Some(start) = needed.clone().find(is_wanted).filter(|_| requests.left > 0) else {
            return Ok(true);
        };
        let follows_unleased = start > needed.start && state.leased_chunk(start - 1).is_none();
        if follows_unleased && start * CHUNK > state.attributes.size {
            return Ok(true);
        }
        // Asking for a chunk that this client has leased would recall it.
        let end =
            (start..needed.end).find(|&index| state.leased_chunk(index).is_some()).unwrap_or(needed.end);
        let ask = |state: &mut Guard<'_>, epoch| lease(inode, state, epoch, start..end, requests.ahead);
        let is_granted = pinning_mode(inode, state, ask)?;
        requests.left = if is_granted { requests.left - 1 } else { 0 };
        Ok(false)
    }

    /// `range` begins the write, and lies in leased chunks.
    fn buffer_leased(
        self: &Arc<Self>,
        state: &mut Guard<'_>,
        write: &mut Write,
        range: Range<u64>,
    ) -> Result<Option<u64>> {
        let (inode, length) = (&write.file.inode, (range.end - range.start) as usize);
        let uncopied = write.write_options.zero_copy.and_then(|zero_copy| zero_copy.uncopied(state, &range));
        let surplus_bytes = uncopied.as_ref().map_or(0, Uncopied::surplus_bytes);
        let Some(mut credit) =
            self.credit_for(write.file, state, &mut write.credit, &range, surplus_bytes)?
        else {
            return Ok(None);
        };
        state.mark_unsynced()?;
        let may_return = length == write.bytes.len() && !state.must_announce(range.end);
        write
            .write_options
            .accepted
            .filter(|_| may_return)
            .inspect(|accepted| accepted(state.followed_size()));
        let zero_copy_chunks = uncopied.map(|uncopied| (uncopied.charge(&mut credit), uncopied.indexes));
        for piece in write.progress.remaining(range.clone()) {
            let (bytes, size) = (&write.bytes[piece.in_buffer(range.start)], state.attributes.size);
            let previous = piece.index.checked_sub(1).and_then(|index| state.leased_chunk(index));
            let is_streaming = previous.is_some_and(|written| written.end == piece.start());
            state.shared.ranges.as_mut().expect("the range is leased").record_written(piece, size);
            match &zero_copy_chunks {
                Some((memory, indexes)) if indexes.contains(&piece.index) => {
                    self.send_whole(inode, state, piece.index, memory.slice_ref(bytes));
                }
                _ => self.add_dirty(inode, state, (piece, bytes), is_streaming, &mut credit),
            }
        }
        state.shared.last_used = Moment::now();
        Ok(write.advance(range.start, length))
    }

    /// Meta repeats a recall for as long as a call waits. So one that meets a publication in progress is dropped: if it
    /// waited, a chain that is down would use up the threads that answer recalls.
    pub fn answer_range_recall(self: &Arc<Self>, inode: &Arc<Inode>, wanted: Range<u64>) {
        let mut state = inode.state.lock();
        let is_free = |ranges: &RangeLeases| {
            !wanted.is_empty()
                && !ranges.is_publishing(&ranges.widened(wanted.clone(), state.attributes.size))
        };
        if state.shared.ranges.as_deref().is_some_and(is_free) {
            _ = self.publish_ranges(inode, &mut state, wanted);
        }
    }

    /// Returns the leases on these chunks. Every write that this client has made to them is then durable, or has been
    /// recorded as dropped in the inode's errors.
    pub fn publish_ranges(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        wanted: Range<u64>,
    ) -> Result<()> {
        let Some(sends) = state.shared.ranges.as_ref().map(|ranges| ranges.sends.clone()) else {
            return Ok(());
        };
        let indexes = loop {
            let size = state.attributes.size;
            let Some(ranges) = state.ranges_of(&sends).filter(|_| !wanted.is_empty()) else { return Ok(()) };
            let indexes = ranges.widened(wanted.clone(), size);
            if !ranges.is_publishing(&indexes) {
                ranges.publishing.push(indexes.clone());
                break indexes;
            }
            inode.session.check_alive()?;
            interrupt::wait(&inode.changed, state)?;
        };
        let outcome = self.send_and_publish(inode, state, &sends, &indexes);
        state.ranges_of(&sends).into_iter().for_each(|ranges| ranges.publishing.retain(|it| *it != indexes));
        inode.changed.notify_all();
        outcome
    }

    fn send_and_publish(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        sends: &Arc<Sends>,
        indexes: &Range<u64>,
    ) -> Result<()> {
        self.send_within(inode, state, indexes.clone());
        while state.ranges_of(sends).is_some_and(|ranges| !ranges.outbox.is_drained_within(indexes)) {
            inode.session.check_alive()?;
            interrupt::wait(&inode.changed, state)?;
        }
        let publication = state.ranges_of(sends).map(|ranges| ranges.seal(inode.id, indexes));
        let Some(publication) = publication.filter(|it| !it.returned.is_empty()) else { return Ok(()) };
        let (bound, size) = (publication.bound.clone(), publication.size);
        tracing::debug!(inode = %inode.id, chunks = bound.chunk_count(), "returning range leases");
        let call = || inode.session.call(Operation::Publish(publication));
        let answer = Guard::unlocked(state, || interrupt::shielded(call));
        match (answer, state.ranges_of(sends)) {
            (_, None) => {}
            (Err(error), Some(_)) => self.fail_ranges(inode, state, error),
            (Ok(_), Some(ranges)) => {
                ranges.placed.unbind(indexes.clone());
                state.layout.overlay(&bound);
                state.attributes.size = state.attributes.size.max(size);
                state.save();
            }
        }
        Ok(())
    }

    /// Drops the writes that have not been published, and abandons the shared mode in the background.
    pub(super) fn fail_ranges(self: &Arc<Self>, inode: &Arc<Inode>, state: &mut State, error: Error) {
        let Some(ranges) = state.shared.ranges.as_mut().filter(|ranges| !ranges.has_failed) else { return };
        ranges.has_failed = true;
        ranges.sends.cancelled.store(true, Ordering::Relaxed);
        ranges.outbox.drop_dirty();
        record_dropped_writes(inode, state, error);
        inode.changed.notify_all();
        self.abandon_sharing(inode, state);
    }
}

/// Returns whether any chunk was leased.
fn lease(inode: &Inode, state: &mut Guard<'_>, epoch: Epoch, needed: Range<u64>, ahead: u64) -> Result<bool> {
    let operation = Operation::LeaseRange { inode: inode.id, epoch, needed, ahead };
    let Reply::Leased(leased) = Guard::unlocked(state, || inode.session.call(operation))? else {
        return Err(Error::unexpected_reply());
    };
    if state.mode != LeaseMode::SharedWrite(epoch) {
        return Err(meta::Error::Revoked.into());
    }
    state.layout.overlay(&leased.bound);
    state.attributes.size = state.attributes.size.max(leased.size);
    if leased.indexes.is_empty() {
        return Ok(false);
    }
    let ranges = state.shared.ranges.get_or_insert_with(|| Box::new(RangeLeases::new(epoch)));
    ranges.chunks.extend(leased.indexes.map(|index| (index, Written::default())));
    ranges.held_since.get_or_insert_with(Moment::now);
    Ok(true)
}
