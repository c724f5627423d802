//! Keeps an owner within its volume's quota and the cluster's free space. It asks before it buffers, so a write that has
//! returned is never lost for want of either. One grant covers both.

use std::ops::Range;
use std::sync::Arc;

use catena_types::{BLOCK_BYTES, Layout};
use catena_wire::meta::{self, Operation, Reply, RoomRequest};

use super::Owner;
use crate::client::Core;
use crate::inode::{Guard, Inode, State};
use crate::piece::{CHUNK, Piece, indexes, pieces};
use crate::{Error, Result, interrupt};

/// At least what one chunk adds to an encoded layout: a run with a new stripe of the greatest width, and the run that it splits.
const MAX_LAYOUT_BYTES_OF_CHUNK: usize = 80 + 5 * super::striping::STRIPE_WIDTH;

/// Libraries buffer this much, which is the mount's `st_blksize`, and write the rest of a file as they close it. Programs
/// often ignore an error there. So a write that [may be such a rest](may_be_last_flush) may use the cluster's margin, and
/// a refusal falls on a write whose error the program sees.
const LIBRARY_BUFFER_BYTES: u64 = 128 << 10;
/// In a stream of full buffers every write may be the last, so it may use the margin only until its file has this size.
const MAX_STREAM_IN_MARGIN_BYTES: u64 = 1 << 20;
/// Room is short below the greater of these bytes and this part of the capacity. Neither can be written in the seconds by
/// which a host's figure lags.
const PLENTY_BYTES: u64 = 4 << 30;
const PLENTY_DIVISOR: u64 = 100;

/// A quota grant that an owner must ask for.
pub(super) struct MissingQuota {
    allocated_bytes: u64,
    /// The part of that which is for copies of frozen chunks.
    copied_bytes: u64,
    /// What overwrites take of the grant, besides `allocated_bytes`.
    overwritten_bytes: u64,
    is_overwrite: bool,
    room: RoomRequest,
}

impl State {
    /// The quota grant that an owner needs before it writes `range`, or `None` if its grant is enough. An empty range
    /// only makes the file that long.
    pub(super) fn missing_quota(&self, range: &Range<u64>) -> Option<MissingQuota> {
        let owner = self.owner.as_ref()?;
        let is_new = |index: &u64| !range.is_empty() && self.is_new_chunk(*index);
        let chunks = owner.chunks + indexes(range).filter(is_new).count() as u64;
        let grown = chunks.saturating_mul(CHUNK).min(self.attributes.size.max(range.end));
        let copied = indexes(range).map(|index| self.bytes_to_copy(index)).sum();
        let overwritten = pieces(range.clone()).map(|piece| self.bytes_to_overwrite(piece)).sum();
        let mut missing = self.missing_grant(grown, copied, overwritten)?;
        // Growth within a sparse file's last chunk takes no quota, but is no overwrite.
        missing.room.may_use_margin &= range.start < self.attributes.size;
        missing.room.may_use_margin |= may_be_last_flush(range, owner.last_write_bytes);
        Some(missing)
    }

    /// As [`Self::missing_quota`], for punching a hole once the file has `size` bytes. Each frozen chunk that the hole touches is replaced by a new one.
    pub(super) fn missing_quota_to_punch(&self, range: &Range<u64>, size: u64) -> Option<MissingQuota> {
        let chunks = self.layout.slice(indexes(range));
        let copied: u64 = chunks.places().map(|(index, _)| self.bytes_to_copy_at_size(index, size)).sum();
        let grown = self.owner.as_ref()?.chunks.saturating_mul(CHUNK).min(size);
        let mut missing = self.missing_grant(grown, copied, 0).filter(|_| copied > 0)?;
        // The copy of a chunk that is punched whole counts against the quota, but is empty.
        let emptied = chunks
            .places()
            .filter(|&(index, _)| range.start <= index * CHUNK && size.min((index + 1) * CHUNK) <= range.end);
        missing.room.new_bytes -=
            emptied.map(|(index, _)| self.bytes_to_copy_at_size(index, size)).sum::<u64>();
        Some(missing)
    }

    /// For a change that takes the allocated size to `grown`, and copies and overwrites that many more bytes.
    fn missing_grant(&self, grown: u64, copied: u64, overwritten: u64) -> Option<MissingQuota> {
        let owner = self.owner.as_ref()?;
        let (copied_bytes, overwritten_bytes) =
            (owner.copied_bytes + copied, owner.overwritten_bytes + overwritten);
        let allocated_bytes = grown.saturating_add(copied_bytes);
        let added = grown.saturating_sub(self.attributes.allocated_bytes) + copied;
        if added + overwritten == 0 || allocated_bytes.saturating_add(overwritten_bytes) <= owner.quota_grant
        {
            return None;
        }
        let unsent = owner.outbox.buffers.iter().flat_map(|(&index, buffer)| {
            buffer.views().map(move |view| added_blocks(None, view.extent(), self.chunk_bytes(index)))
        });
        let unsent_bytes = unsent.sum::<u64>() + self.unsent_copy_bytes(owner);
        let room = RoomRequest {
            unsent_bytes,
            new_bytes: added + overwritten,
            may_use_margin: added == 0,
            may_wait: true,
        };
        Some(MissingQuota {
            allocated_bytes,
            copied_bytes,
            overwritten_bytes,
            is_overwrite: added == 0,
            room,
        })
    }

    /// The size of the frozen chunks that buffered writes have yet to copy.
    fn unsent_copy_bytes(&self, owner: &Owner) -> u64 {
        let written = owner.outbox.buffers.iter().filter(|(_, buffer)| buffer.has_writes());
        written.map(|(&index, _)| self.frozen_bytes(index, self.attributes.size)).sum()
    }

    /// How much of the file lies in this chunk.
    fn chunk_bytes(&self, index: u64) -> u32 {
        self.attributes.size.saturating_sub(index * CHUNK).min(CHUNK) as u32
    }

    fn is_new_chunk(&self, index: u64) -> bool {
        self.layout.place(index).is_none() && !self.has_buffered_writes(index)
    }

    fn has_buffered_writes(&self, index: u64) -> bool {
        self.owner
            .as_ref()
            .and_then(|owner| owner.outbox.buffers.get(&index))
            .is_some_and(|it| it.has_writes())
    }

    /// The space that a write takes without adding to the file's allocated size. Drives never overwrite in place, a chunk
    /// may have had no bytes there, and a sparse file's last chunk already counts in full.
    pub(super) fn bytes_to_overwrite(&self, piece: Piece) -> u64 {
        let (Some(owner), size) = (&self.owner, self.attributes.size) else { return 0 };
        let (bytes_in_holes, is_new) =
            (size.saturating_sub(owner.chunks.saturating_mul(CHUNK)), self.is_new_chunk(piece.index));
        let is_counted = match piece.start() < size {
            true => self.bytes_to_copy(piece.index) > 0,
            false => is_new || bytes_in_holes == 0,
        };
        if is_counted {
            return 0;
        }
        let dirty = owner.outbox.buffers.get(&piece.index).and_then(|it| it.dirty.as_ref());
        let taken =
            added_blocks(dirty.map(|it| it.extent()), piece.in_chunk(), self.chunk_bytes(piece.index));
        taken.saturating_sub(if is_new { bytes_in_holes } else { 0 })
    }

    /// Refuses a write that needs a new chunk, if the layout could not then be committed.
    pub(super) fn check_layout_has_room(&mut self, range: &Range<u64>) -> Result<()> {
        let unsent = self.owner.as_ref().map_or(0, |owner| owner.outbox.buffers.len());
        let runs = self.layout.runs().len() + unsent;
        if runs < meta::MAX_LAYOUT_BYTES / MAX_LAYOUT_BYTES_OF_CHUNK {
            return Ok(());
        }
        let needed = indexes(range).filter(|&it| self.is_new_chunk(it) || self.bytes_to_copy(it) > 0).count();
        let Some(owner) = self.owner.as_mut().filter(|_| needed > 0) else { return Ok(()) };
        if runs < Layout::MAX_RUNS && owner.chunks_that_fit < needed {
            // Encoding is slow, so it is repeated only once the chunks may have used up all the room that it has found.
            let bytes = catena_wire::encoding::encode(&self.layout.compacted()).len();
            let room = meta::MAX_LAYOUT_BYTES.saturating_sub(bytes);
            owner.chunks_that_fit = (room / MAX_LAYOUT_BYTES_OF_CHUNK).saturating_sub(unsent);
        }
        let left = owner.chunks_that_fit.checked_sub(needed).filter(|_| runs < Layout::MAX_RUNS);
        owner.chunks_that_fit = left.ok_or(meta::Error::FileTooLarge)?;
        Ok(())
    }

    /// The space that a write to this chunk takes because the chunk is frozen, and has no buffered write yet.
    pub(super) fn bytes_to_copy(&self, index: u64) -> u64 {
        self.bytes_to_copy_at_size(index, self.attributes.size)
    }

    fn bytes_to_copy_at_size(&self, index: u64, size: u64) -> u64 {
        if self.has_buffered_writes(index) { 0 } else { self.frozen_bytes(index, size) }
    }

    fn frozen_bytes(&self, index: u64, size: u64) -> u64 {
        let is_frozen = self.locate(index).is_some_and(|chunk| chunk.is_frozen());
        if is_frozen { size.saturating_sub(index * CHUNK).min(CHUNK) } else { 0 }
    }
}

impl Core {
    /// Whether writes that ask for no room could take what has been promised to others.
    pub(super) fn is_room_short(&self) -> bool {
        let space = self.io.chunks.space();
        space.capacity_bytes > 0 && space.free_bytes < PLENTY_BYTES.max(space.capacity_bytes / PLENTY_DIVISOR)
    }

    /// The caller must check again what is missing, and whether it still owns the file.
    ///
    /// Meta counts what was unsent for as long as the call waits, so this first sends everything if there
    /// is no room at once. It also has the spare copies of hedged writes deleted.
    pub(super) fn ask_for_quota(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        mut missing: MissingQuota,
    ) -> Result<()> {
        let has_losers = |state: &State| state.owner.as_ref().is_some_and(|owner| owner.outbox.has_losers());
        let is_unsettled = missing.room.unsent_bytes > 0
            || has_losers(state) && state.owner.as_deref().is_some_and(Owner::needs_commit);
        missing.room.may_wait = !is_unsettled;
        match ask(inode, state, missing) {
            Err(error) if is_unsettled && error.is(meta::Error::NoSpace) => {
                let commit = |state: &mut Guard<'_>| {
                    has_losers(state).then(|| self.publish_keeping_lease(inode, state))
                };
                self.with_drained(inode, state, commit).map(drop)
            }
            outcome => outcome,
        }
    }
}

/// How much more a drive stores for a chunk of `chunk_bytes` once the bytes `new` are dirty too. It stores whole blocks, but
/// for the chunk's last. A chunk's dirty runs may be sent together with what lies between them.
fn added_blocks(dirty: Option<Range<u32>>, new: Range<u32>, chunk_bytes: u32) -> u64 {
    let stored = |Range { start, end }: Range<u32>| {
        end.next_multiple_of(BLOCK_BYTES).min(end.max(chunk_bytes)) - start / BLOCK_BYTES * BLOCK_BYTES
    };
    let both = dirty.as_ref().map_or(new.clone(), |it| it.start.min(new.start)..it.end.max(new.end));
    stored(both).saturating_sub(dirty.map_or(0, stored)).into()
}

/// Whether the write is a file's first, is shorter than the one before, or did not fit into one buffer with it.
fn may_be_last_flush(range: &Range<u64>, previous_bytes: u64) -> bool {
    let length = range.end - range.start;
    let overflowed = length.saturating_add(previous_bytes) > LIBRARY_BUFFER_BYTES;
    length <= LIBRARY_BUFFER_BYTES
        && (length < previous_bytes || overflowed && range.end <= MAX_STREAM_IN_MARGIN_BYTES)
}

fn ask(inode: &Inode, state: &mut Guard<'_>, missing: MissingQuota) -> Result<()> {
    let MissingQuota { allocated_bytes, copied_bytes, overwritten_bytes, is_overwrite, room } = missing;
    let owner = state.owner.as_mut().expect("only an owner has a quota grant");
    if std::mem::replace(&mut owner.is_asking_for_quota, true) {
        return interrupt::wait(&inode.changed, state);
    }
    // The request gives back what is left of the grant.
    owner.quota_grant = 0;
    let (epoch, seals) = (owner.epoch, owner.seals);
    let operation =
        Operation::RequestQuota { inode: inode.id, epoch, allocated_bytes, copied_bytes, room: Some(room) };
    let answer = Guard::unlocked(state, || inode.session.call(operation));
    inode.changed.notify_all();
    // Another thread may have given the file up meanwhile.
    let Some(owner) = state.owner_at(epoch) else {
        return answer
            .map(drop)
            .or_else(|error| if error.is(meta::Error::Recalled) { Ok(()) } else { Err(error) });
    };
    owner.is_asking_for_quota = false;
    let granted = match answer {
        Ok(Reply::QuotaGrant(granted)) => granted,
        Ok(_) => return Err(Error::unexpected_reply()),
        // The quota was set after earlier writes had been buffered, and this one needs none.
        Err(error) if is_overwrite && error.is(meta::Error::ByteQuota) => allocated_bytes,
        Err(error) => return Err(error),
    };
    // A commit takes the grant back.
    if owner.seals == seals {
        owner.quota_grant = granted.saturating_add(overwritten_bytes);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_is_charged_the_blocks_that_it_adds() {
        const FULL: u32 = CHUNK as u32;
        for case @ (dirty, new, chunk_bytes, expected) in &[
            (None, 4096..8192, FULL, BLOCK_BYTES),
            (None, BLOCK_BYTES - 1..BLOCK_BYTES + 1, FULL, 2 * BLOCK_BYTES),
            (Some(0..10), 4096..8192, FULL, 0),
            (Some(0..10), 3 * BLOCK_BYTES..3 * BLOCK_BYTES + 1, FULL, 3 * BLOCK_BYTES),
            (None, 10..20, 100, 100),
            (Some(100..200), 200..300, 200, 100),
        ] {
            assert_eq!(
                added_blocks(dirty.clone(), new.clone(), *chunk_bytes),
                u64::from(*expected),
                "{case:?}"
            );
        }
    }
}
