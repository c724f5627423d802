//! A pure state machine that decides when a writer may send each dirty chunk, and what its next commit must say. It
//! never reads the bytes, which are `Dirty` while they can change and `Outgoing` while they are sent.
//!
//! Invariants:
//! - A chunk has at most one send in progress, so an overwrite waits until the chunk's chain is chosen. None
//!   begins while a read of the chunk is in progress.
//! - An index is bound only once in an epoch, because the copies that lost its race are being deleted, and a new copy
//!   would have the same identifier. Only a chunk that must leave a full chain is bound again, to a chain that never had it.
//! - A commit names every chunk that was placed, and every loser, since the commit before.

use std::collections::BTreeMap;
use std::ops::Range;

use catena_types::sabotage::Bug;
use catena_types::{ChainId, Epoch, Layout, Place};

use super::race::Placed;

/// One file's buffered chunks, and the chunks that it has placed since the last commit.
pub struct Outbox<Dirty, Outgoing> {
    /// By chunk index.
    pub buffers: BTreeMap<u64, ChunkBuffer<Dirty, Outgoing>>,
    bound: Layout,
    discarded: Vec<(u64, ChainId)>,
}

/// One chunk that is dirty, is being sent or is being read.
pub struct ChunkBuffer<Dirty, Outgoing> {
    /// Written, and not yet sent.
    pub dirty: Option<Dirty>,
    /// The dirty bytes should be sent as soon as they may.
    pub is_due: bool,
    /// The bytes of the send in progress.
    pub sending: Option<Outgoing>,
    /// Reads in progress, which delay the next send.
    pub readers: u32,
}

impl<Dirty, Outgoing> Default for Outbox<Dirty, Outgoing> {
    fn default() -> Self {
        Self { buffers: BTreeMap::new(), bound: Layout::default(), discarded: Vec::new() }
    }
}

impl<Dirty, Outgoing> Default for ChunkBuffer<Dirty, Outgoing> {
    fn default() -> Self {
        Self { dirty: None, is_due: false, sending: None, readers: 0 }
    }
}

impl<Dirty, Outgoing> ChunkBuffer<Dirty, Outgoing> {
    pub fn has_writes(&self) -> bool {
        self.dirty.is_some() || self.sending.is_some()
    }
}

impl<Dirty, Outgoing: Clone> Outbox<Dirty, Outgoing> {
    /// Whether hedged writes may have left copies, which meta deletes after the next commit.
    pub fn has_losers(&self) -> bool {
        !self.discarded.is_empty()
    }

    /// The bytes of the chunk's next send, if that is due and may begin. An idle chunk's buffer is removed.
    pub fn begin_send(
        &mut self,
        index: u64,
        into_outgoing: impl FnOnce(Dirty) -> Outgoing,
    ) -> Option<Outgoing> {
        let buffer = self.buffers.get_mut(&index).filter(|buffer| buffer.readers == 0)?;
        if !buffer.has_writes() {
            self.buffers.remove(&index);
            return None;
        }
        let may_begin = buffer.is_due && (buffer.sending.is_none() || Bug::OverwriteOvertakesRace.is_on());
        let outgoing = into_outgoing(buffer.dirty.take_if(|_| may_begin)?);
        (buffer.sending, buffer.is_due) = (Some(outgoing.clone()), false);
        Some(outgoing)
    }

    /// Begins a send of bytes that were never dirty, for a chunk that has no buffer.
    pub fn begin_first_send(&mut self, index: u64, outgoing: Outgoing) {
        let earlier =
            self.buffers.insert(index, ChunkBuffer { sending: Some(outgoing), ..ChunkBuffer::default() });
        assert!(earlier.is_none(), "chunk {index} is in use");
    }

    /// `placed` says where the chunk went, if it is a new one. It enters the owner's `layout` at once.
    pub fn end_send(&mut self, index: u64, placed: Option<Placed>, layout: &mut Layout) {
        self.buffers.entry(index).or_default().sending = None;
        if let Some(Placed { run, losers }) = placed {
            let losers = losers.into_iter().filter(|_| !Bug::LoserUnreported.is_on());
            self.discarded.extend(losers.map(|chain| (index, chain)));
            self.bound.bind(run.clone());
            layout.bind(run);
        }
    }

    /// Returns the chunks whose sends should now be begun.
    pub fn make_all_due(&mut self) -> Vec<u64> {
        self.make_due(0..u64::MAX)
    }

    pub fn make_due(&mut self, indexes: Range<u64>) -> Vec<u64> {
        let make_due = |(&index, buffer): (&u64, &mut ChunkBuffer<Dirty, Outgoing>)| {
            buffer.is_due = buffer.dirty.is_some();
            index
        };
        self.buffers.range_mut(indexes).map(make_due).collect()
    }

    /// Whether the file's first chunk is dirty, and nothing else is in progress.
    pub fn has_only_first_chunk(&self) -> bool {
        let is_waiting =
            |buffer: &ChunkBuffer<Dirty, Outgoing>| buffer.dirty.is_some() && buffer.sending.is_none();
        self.buffers.len() == 1 && self.buffers.get(&0).is_some_and(is_waiting)
    }

    pub fn drop_dirty(&mut self) {
        self.buffers.values_mut().for_each(|buffer| (buffer.dirty, buffer.is_due) = (None, false));
    }

    /// Whether every write has been sent. Only then may a commit be sealed: its size would otherwise cover bytes that
    /// are on no chain.
    pub fn is_drained(&self) -> bool {
        if Bug::SizeBeforeChunks.is_on() {
            return self.buffers.values().all(|buffer| buffer.dirty.is_none());
        }
        !self.buffers.values().any(ChunkBuffer::has_writes)
    }

    pub fn is_drained_within(&self, indexes: &Range<u64>) -> bool {
        !self.buffers.range(indexes.clone()).any(|(_, buffer)| buffer.has_writes())
    }

    /// As [`Self::seal`], for only these chunks.
    pub fn seal_within(&mut self, indexes: &Range<u64>) -> (Layout, Vec<(u64, ChainId)>) {
        let bound = self.bound.slice(indexes.clone());
        self.bound.unbind(indexes.clone());
        (bound, self.discarded.extract_if(.., |(index, _)| indexes.contains(index)).collect())
    }

    /// Takes the chunks created since the last seal, and the copies that lost their races.
    pub fn seal(&mut self) -> (Layout, Vec<(u64, ChainId)>) {
        (std::mem::take(&mut self.bound), std::mem::take(&mut self.discarded))
    }
}

/// Whether a send that replaces the whole of the chunk at `place` may put it on another chain.
pub fn may_move(place: Place, epoch: Epoch) -> bool {
    place.generation != epoch.0 || Bug::MovedWithinEpoch.is_on()
}
