//! Keeps a write atomic when it crosses the *durable EOF*: the end of the file as meta knows it.
//!
//! If an owner is lost, meta truncates the last chunk to the durable EOF. Had such a write been sent to that chunk, its
//! first part would stay and the rest would be lost. So the owner first copies the chunk to a new chunk that no other
//! host sees, and the next commit publishes the copy and the size together.

use std::ops::Range;
use std::sync::Arc;

use catena_types::{Buffer, Epoch};

use crate::Result;
use crate::budget::Credit;
use crate::client::Core;
use crate::inode::{Guard, Inode, State};
use crate::piece::{CHUNK, piece_of};

impl State {
    /// Call when meta has the owner's present size, or is about to be told it.
    pub fn record_durable_eof(&mut self) {
        let size = self.attributes.size;
        let is_inside_chunk = !size.is_multiple_of(CHUNK) && self.layout.place(size / CHUNK).is_some();
        if let Some(owner) = self.owner.as_mut().filter(|_| is_inside_chunk) {
            owner.durable_eofs.push(size);
        }
    }

    /// The index of a chunk in which the loss of this host could leave only a part of a write to `range`.
    pub(super) fn crossed_chunk(&self, range: &Range<u64>) -> Option<u64> {
        let mut durable_eofs = self.owner.iter().flat_map(|owner| &owner.durable_eofs);
        durable_eofs
            .find(|&&durable_eof| range.start < durable_eof && durable_eof < range.end)
            .map(|durable_eof| durable_eof / CHUNK)
    }
}

impl Core {
    /// Copies the chunk that holds the durable EOF, taking at most a chunk's worth from `credit`. Returns whether
    /// `range` may be buffered now, before the inode is unlocked. Otherwise the write must check its lease again.
    pub(super) fn prepare_to_cross_eof(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        range: &Range<u64>,
        credit: &mut Credit,
    ) -> Result<bool> {
        let (lease_generation, epoch) =
            (state.lease_generation, state.mode.epoch().expect("the caller owns the file"));
        let copy = |state: &mut Guard<'_>| match state.crossed_chunk(range) {
            Some(index) if state.lease_generation == lease_generation => {
                self.copy_chunk(inode, state, epoch, index, credit)
            }
            _ => Ok(true),
        };
        let outcome = self.with_drained(inode, state, copy)?;
        if state.lease_generation != lease_generation {
            return Ok(false);
        }
        let is_ready = outcome.transpose()? == Some(true);
        if !is_ready {
            Guard::unlocked(state, || inode.session.wait_until_connected())?;
            self.step_down(inode, state)?;
        }
        Ok(is_ready && inode.session.is_valid())
    }

    /// Returns false if the chunk was created in this epoch, because a copy would have the same identifier. The caller
    /// then steps down, to get a new epoch. Also returns false if the lease has ended.
    fn copy_chunk(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        epoch: Epoch,
        index: u64,
        credit: &mut Credit,
    ) -> Result<bool> {
        let (lease_generation, chunk) = (state.lease_generation, state.locate(index));
        if chunk.is_some_and(|chunk| chunk.id.generation == epoch.0) {
            return Ok(false);
        }
        let piece = piece_of(&(0..state.attributes.size), index);
        let mut bytes = Buffer::new(piece.length as usize);
        Guard::unlocked(state, || self.io.fetch_as_writer(piece, chunk, &mut bytes))?;
        if state.lease_generation != lease_generation {
            return Ok(false);
        }
        let copied_bytes = state.bytes_to_copy(index);
        state.owner.iter_mut().for_each(|owner| owner.copied_bytes += copied_bytes);
        // The copy is counted in its place.
        let replaced = u64::from(state.layout.place(index).is_some());
        state.owner.iter_mut().for_each(|owner| owner.chunks -= replaced);
        state.layout.unbind(index..index + 1);
        state.owner.iter_mut().for_each(|owner| owner.durable_eofs.clear());
        self.buffer(inode, state, piece, &bytes, credit);
        Ok(true)
    }
}
