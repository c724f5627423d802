//! Reads a batch of pieces in parallel, on the calling thread.
//!
//! Each piece is a [`Fetch`], which keeps one [`attempt`] going, or more when it hedges. One loop moves
//! every attempt as far as it can without blocking, lets each fetch decide what to do next, and polls.

mod ahead;
mod attempt;
mod body;
pub(crate) mod coalesce;
mod crowd;
mod fetch;
mod home;
mod parallel;
mod repair;
mod unwanted;

use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

pub use ahead::Ahead;
use catena_types::{ChainId, ChunkId, Version};
pub use coalesce::CoalescedRanges;
pub use crowd::Crowd;
use fetch::Fetch;
pub use home::Recent;
pub use repair::Repairs;

use crate::{Deadline, Error, Shared, call};

/// One thread cannot copy from more lanes than this fast enough for more to help.
const PARALLEL_PIECES: usize = 16;

/// A range of one chunk, and where its bytes go.
pub struct Piece<'a> {
    pub chain: ChainId,
    pub chunk: ChunkId,
    pub offset: u32,
    pub into: &'a mut [u8],
    /// A version whose bytes the caller holds elsewhere. If it is current, the outcome is `Unchanged`.
    pub known: Option<Version>,
    /// The caller knows that the chunk is in demand while its file is being written. Reads are then spread over all its
    /// replicas, and each drive sends one hot chunk at a time, so that readers do not starve the writes.
    pub is_hot: bool,
    /// The caller is replacing the chunk, and needs no write that is still unacknowledged. A chain's only member would have to
    /// give up its heirs to commit one.
    pub is_for_move: bool,
    /// If its [remaining bytes](Ahead::remaining) include the whole piece, they are used, and those before are discarded.
    /// Otherwise it is left alone.
    pub ahead: Option<&'a mut Ahead>,
}

impl<'a> Piece<'a> {
    /// A piece that is not hot and has no known version. The length of `into` is the length to read.
    pub fn new(chain: ChainId, chunk: ChunkId, offset: u32, into: &'a mut [u8]) -> Self {
        Self { chain, chunk, offset, into, known: None, is_hot: false, is_for_move: false, ahead: None }
    }

    fn was_asked_ahead(&self) -> bool {
        self.ahead.as_ref().is_some_and(|ahead| ahead.covers(self.chain, self.chunk, self.range()))
    }

    fn range(&self) -> std::ops::Range<u32> {
        self.offset..self.offset.saturating_add(self.into.len() as u32)
    }
}

/// The result of reading one [`Piece`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The first `bytes` of the destination are filled. They are too few only where the chunk ends.
    Filled { version: Version, bytes: usize, chunk_length: u32 },
    /// The piece's `known` version is current, and no bytes were sent.
    Unchanged,
    /// The chunk does not exist, or has been deleted.
    Absent,
}

pub fn read_coalesced(
    shared: &Shared,
    piece: &mut Piece<'_>,
    deadline: Deadline<'_>,
) -> Result<Outcome, Error> {
    let fetch = |piece: &mut Piece<'_>| Ok(read(shared, std::slice::from_mut(piece), deadline)?[0]);
    let piece = &mut Piece::new(piece.chain, piece.chunk, piece.offset, piece.into);
    if crate::simulated::chains().is_some() {
        return fetch(piece);
    }
    let coalesced = shared.coalesced_ranges.lock().join(piece);
    match coalesced {
        Some(coalesced) => coalesced.read(piece, deadline, fetch),
        None => fetch(piece),
    }
}

pub fn read(
    shared: &Shared,
    pieces: &mut [Piece<'_>],
    deadline: Deadline<'_>,
) -> Result<Vec<Outcome>, Error> {
    if let Some(chains) = crate::simulated::chains() {
        return crate::simulated::read(chains, shared, pieces, deadline);
    }
    let hot: Vec<_> = pieces
        .iter()
        .map(|piece| {
            piece.is_hot
                || piece.is_for_move
                || !piece.was_asked_ahead() && shared.recent.lock().record(piece.chunk, piece.range())
        })
        .collect();
    let reads = shared.reads.fetch_add(1, Relaxed) + 1;
    // A hot chunk may well be changing, and then its parts would not match.
    let helped = if hot.contains(&true) { None } else { parallel::try_read(shared, pieces, reads, deadline) };
    let outcomes = helped.map_or_else(|| fetch_all(shared, pieces, &hot, deadline), Ok);
    shared.reads.fetch_sub(1, Relaxed);
    outcomes
}

fn fetch_all(
    shared: &Shared,
    pieces: &mut [Piece<'_>],
    hot: &[bool],
    deadline: Deadline<'_>,
) -> Result<Vec<Outcome>, Error> {
    let mut outcomes = vec![Outcome::Absent; pieces.len()];
    let mut waiting = pieces.iter_mut().zip(hot).zip(&mut outcomes);
    let mut active = Vec::new();
    loop {
        for ((piece, &is_hot), outcome) in waiting.by_ref().take(PARALLEL_PIECES - active.len()) {
            let chain = shared.table.wait_for_chain(piece.chain, deadline)?;
            active.push((Fetch::new(shared, chain, piece, is_hot), outcome));
        }
        let before = active.len();
        for index in (0..before).rev() {
            if let Some(outcome) = active[index].0.advance(deadline)? {
                *active.remove(index).1 = outcome;
            }
        }
        if active.len() < before && waiting.len() > 0 {
            continue;
        }
        let Some((stalled, _)) = active.first() else { break };
        deadline.check(format_args!("chain {}", stalled.chain_id()))?;

        let mut interests: Vec<_> = active.iter().flat_map(|(fetch, _)| fetch.interests()).collect();
        let began = Instant::now();
        call::wait(&mut interests, crate::deadline::TICK);
        let waited = began.elapsed();
        let ready: Vec<_> = interests.iter().map(|interest| !interest.revents().is_empty()).collect();
        let mut ready = ready.into_iter();
        active.iter_mut().for_each(|(fetch, _)| fetch.polled(waited, &mut ready));
    }
    drop(active);
    Ok(outcomes)
}
