//! Changes a frozen chunk by replacing it with a copy.
//!
//! Only an owner does so, because the readers of a shared file cache its layout. The copy is a new chunk of the owner's
//! generation, which no other host sees until a commit puts it in the frozen chunk's place. If the owner is lost before
//! that, the file keeps the frozen chunk, so no write is left half done. Later writes patch the copy.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use catena_types::{
    Buffer, CHUNK_BYTES, ChunkId, Epoch, Lendable, Operation, Patch, Payload, Place, Refusal, Run,
};

use super::behind::Sends;
use super::placement::{NewChunk, SEARCH_FOR_ROOM};
use super::race::Placed;
use super::resources::Send;
use crate::Result;
use crate::chunk_io::StoredChunk;
use crate::client::Core;
use crate::inode::{Guard, Inode};
use crate::piece::Piece;

impl Core {
    /// The chunk's bytes, with the send's on top. Fails if any of its other bytes are lost, so that they never
    /// turn into zeros.
    pub(super) fn merge_with_stored(&self, send: &Send, chunk: StoredChunk) -> Result<Payload> {
        let written_end = send.bytes.runs().last().map_or(0, |run| run.end);
        let length = send.dirty_tail.unwrap_or(CHUNK_BYTES).max(written_end);
        let (mut copy, stored_bytes) = self.read_frozen(chunk, length, send.bytes.runs())?;
        send.bytes.view().overlay(0, &mut copy);
        Ok(Payload::checksummed(0, copy.freeze_lendable().slice(..stored_bytes.max(written_end as usize))))
    }

    /// Replaces a frozen chunk with a copy that has a hole punched by `patch`. The owner must be drained.
    pub(super) fn punch_frozen(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        epoch: Epoch,
        frozen: StoredChunk,
        patch: Patch,
    ) -> Result<()> {
        let Some(sends) = state.owner_at(epoch).map(|owner| owner.sends.clone()) else { return Ok(()) };
        let index = frozen.id.index;
        let placed = Guard::unlocked(state, || {
            let start = patch.offset.min(patch.keep);
            let hole = start..start + patch.length;
            let (mut copy, stored_bytes) = self.read_frozen(frozen, patch.keep, &[hole])?;
            copy[start as usize..][..patch.length as usize].fill(0);
            let payload = Payload::checksummed(0, copy.freeze_lendable().slice(..stored_bytes));
            match self.copy_beside(inode, epoch, frozen, &payload, &sends)? {
                Some(placed) => Ok(placed),
                None => self.place_new_chunk(inode, epoch, index, payload, &sends),
            }
        })?;
        if patch.length == 0 {
            // The copy ends where the hole begins. It gets its length back before any reader can find it.
            let copy = state.frozen.locate(inode.id, index, placed.run.place(index));
            Guard::unlocked(state, || {
                self.io.interruptibly(|deadline| {
                    self.io.patch(copy, epoch, patch, &Payload::default(), deadline)
                })
            })?;
        }
        if let Some(behind) = state.write_behind().filter(|behind| Arc::ptr_eq(behind.sends, &sends)) {
            behind.outbox.end_send(index, Some(placed), behind.layout);
            self.advance(inode, state, index);
        }
        Ok(())
    }

    /// Stores a copy on its original's chain, if a later doubt on that chain would have to cover it. Returns `None` if the
    /// copy may go anywhere, or must, because that chain is full.
    pub(super) fn copy_beside(
        &self,
        inode: &Inode,
        epoch: Epoch,
        frozen: StoredChunk,
        payload: &Payload,
        sends: &Sends,
    ) -> Result<Option<Placed>> {
        let (chain, index) = (frozen.chain, frozen.id.index);
        if !self.io.chunks.may_come_into_doubt(chain) || sends.losers_of(index).contains(&chain) {
            return Ok(None);
        }
        let place = Place { generation: epoch.0, chain };
        let operation =
            Operation::Patch { patch: Patch::replace(payload.bytes().len() as u32), create: true };
        let outcome = self.io.interruptibly_unless(&|| sends.cancelled.load(Relaxed), |deadline| {
            self.io.chunks.write(chain, place.chunk(inode.id, index), epoch, operation, payload, deadline)
        });
        match outcome {
            Ok(_) => Ok(Some(Placed { run: Run::single(index, place), losers: Vec::new() })),
            Err(error) if error.is_refusal(&Refusal::NoSpace) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Creates a chunk of the epoch's generation, on whichever chain takes it first.
    pub(super) fn place_new_chunk(
        &self,
        inode: &Inode,
        epoch: Epoch,
        index: u64,
        payload: Payload,
        sends: &Sends,
    ) -> Result<Placed> {
        let chunk = ChunkId { inode: inode.id, generation: epoch.0, index };
        NewChunk { chunk, epoch, payload, sends, patience: SEARCH_FOR_ROOM }
            .place(&self.io, &self.writes.hedging)
    }

    /// The chunk's first `length` bytes, and how many of them it stores. The rest are zeros. If a block is lost, it leaves
    /// out the `replaced` ranges, which are in order.
    fn read_frozen(
        &self,
        frozen: StoredChunk,
        length: u32,
        replaced: &[Range<u32>],
    ) -> Result<(Buffer, usize)> {
        match self.read_frozen_around(frozen, length, &[]) {
            Err(error) if error.is_corrupt() => self.read_frozen_around(frozen, length, replaced),
            outcome => outcome,
        }
    }

    fn read_frozen_around(
        &self,
        frozen: StoredChunk,
        length: u32,
        runs: &[Range<u32>],
    ) -> Result<(Buffer, usize)> {
        let (mut bytes, mut stored_bytes) = (Buffer::new(length as usize), 0);
        let starts = [0].into_iter().chain(runs.iter().map(|run| run.end));
        let ends = runs.iter().map(|run| run.start).chain([length]);
        for (offset, end) in starts.zip(ends).filter(|(start, end)| start < end) {
            let piece = Piece { index: frozen.id.index, offset, length: end - offset };
            let found =
                self.io.fetch_as_writer(piece, Some(frozen), &mut bytes[offset as usize..end as usize])?;
            if found > 0 {
                stored_bytes = offset as usize + found;
            }
        }
        Ok((bytes, stored_bytes))
    }
}
