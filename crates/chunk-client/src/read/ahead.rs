//! Read-ahead that waits in the socket.
//!
//! One request asks for a long range, and later pieces receive its answer in order. Nothing is copied before it is wanted,
//! and no thread works in between. Each such piece is an ordinary [`Fetch`] whose first attempt has already been sent, so an
//! answer that is late or bad is hedged and retried as any other, for that piece alone.

use std::io::{self, IoSliceMut, Read as _};
use std::ops::Range;
use std::sync::Arc;

use catena_types::{BLOCK_BYTES, Chain, ChainId, Checks, ChunkId, Member};
use catena_wire::storage::{Data, Read};

use super::Piece;
use super::body::fits;
use super::fetch::Fetch;
use super::unwanted::{Rest, Unwanted};
use crate::call::{Call, PausedCall};
use crate::{ChunkClient, Shared};

/// A request whose answer later pieces may use: see [`Piece::ahead`]. Dropping it discards the rest of the answer.
///
/// The server holds a thread and a buffer until then, so keep it for well under a second.
#[derive(Default)]
pub struct Ahead {
    client: Option<Arc<Shared>>,
    pub(super) paused: Option<Box<Paused>>,
}

/// An attempt, between two pieces.
pub(super) struct Paused {
    pub member: Member,
    pub is_fallback: bool,
    pub call: PausedCall,
    pub answer: LongAnswer,
}

impl ChunkClient {
    /// Chooses a replica and asks it for a range of a chunk, without blocking. If that fails, the result is spent already.
    ///
    /// The bytes are read at some moment after this call, which may be before the call that receives them. So use it only
    /// under a lease that keeps the chunk from changing.
    pub fn ask_ahead(&self, chain: ChainId, chunk: ChunkId, range: Range<u32>) -> Ahead {
        let is_possible = !range.is_empty() && crate::simulated::chains().is_none();
        let paused = self.0.table.chain(chain).filter(|_| is_possible).and_then(|known| {
            let is_hot = self.0.recent.lock().record(chunk, range.clone());
            let piece = &mut Piece::new(chain, chunk, range.start, &mut []);
            Fetch::ask_ahead(&self.0, known, piece, range.len(), is_hot)
        });
        Ahead { client: Some(self.0.clone()), paused }
    }
}

impl Ahead {
    /// The bytes of the chunk that pieces can still take from it. Empty once it is spent.
    pub fn remaining(&self) -> Range<u32> {
        self.paused.as_ref().map_or(0..0, |paused| paused.answer.remaining.clone())
    }

    /// A verdict on a chunk in doubt is for the chain's version at the time of the read, and covers no earlier answer.
    pub(super) fn discard_unless_for(&mut self, chain: &Chain) {
        let route = self.paused.as_ref().map(|paused| paused.answer.request.route);
        if route.is_some_and(|route| route.chain == chain.id && route.version != chain.version) {
            *self = Self::default();
        }
    }

    pub(super) fn covers(&self, chain: ChainId, chunk: ChunkId, range: Range<u32>) -> bool {
        self.paused.as_ref().is_some_and(|paused| {
            let LongAnswer { request, remaining, .. } = &paused.answer;
            (request.route.chain, request.chunk) == (chain, chunk)
                && remaining.contains(&range.start)
                && range.end <= remaining.end
        })
    }
}

impl Drop for Ahead {
    fn drop(&mut self) {
        if let (Some(shared), Some(paused)) = (&self.client, self.paused.take()) {
            Unwanted { rest: paused.answer.rest(), call: paused.call }.discard(shared);
        }
    }
}

/// Presents one answer as an answer to each of several pieces. Offsets count from the start of the chunk.
pub(super) struct LongAnswer {
    pub request: Read,
    remaining: Range<u32>,
    header: Option<(Data, Checks)>,
    /// Of the lane's next byte.
    received_to: u32,
    /// Of the next byte that the current piece needs.
    needed_from: u32,
    /// The block before `received_to`, if the last piece ended inside it.
    shared_block: Vec<u8>,
}

impl LongAnswer {
    pub fn new(request: Read) -> Self {
        let remaining = request.offset..request.offset + request.length;
        Self { request, remaining, header: None, received_to: 0, needed_from: 0, shared_block: Vec::new() }
    }

    pub fn has_begun(&self) -> bool {
        self.header.is_some()
    }

    pub fn begin(&mut self, mut data: Data) -> io::Result<()> {
        let checks = data.take_checks();
        if !fits(&self.request, &data, &checks) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        (self.received_to, self.header) = (data.offset, Some((data, checks)));
        Ok(())
    }

    /// The header with which the server would have answered `read`, once its own has arrived.
    pub fn begin_piece(&mut self, read: &Read) -> Option<Data> {
        let (whole, checks) = self.header.as_ref()?;
        let (offset, length) = read.span(whole.chunk_length);
        let index = |offset: u32| (offset - whole.offset).div_ceil(BLOCK_BYTES) as usize;
        let indexes = if length == 0 { 0..0 } else { index(offset)..index(offset + length) };
        (self.needed_from, self.remaining.start) = (offset, read.offset + read.length);
        Some(Data { offset, length, ..whole.clone() }.with_checks(checks.slice(indexes)))
    }

    /// As [`Call::try_receive_bytes`], for the current piece.
    pub fn try_receive(&mut self, call: &mut Call<'_>, buffers: &mut [IoSliceMut<'_>]) -> io::Result<usize> {
        let bytes = match self.received_to.saturating_sub(self.needed_from) as usize {
            0 if self.skip_to(self.needed_from, call)? => call.try_receive_bytes(buffers)?,
            0 => return Ok(0),
            behind => {
                let start = self.shared_block.len().checked_sub(behind).ok_or(io::ErrorKind::InvalidData)?;
                (&self.shared_block[start..]).read_vectored(buffers)?
            }
        };
        self.needed_from += bytes as u32;
        self.received_to = self.received_to.max(self.needed_from);
        Ok(bytes)
    }

    /// Returns whether the lane has more of the answer.
    pub fn end_piece(&mut self, partly_wanted_block: &[u8]) -> bool {
        partly_wanted_block.clone_into(&mut self.shared_block);
        self.rest().is_some_and(|rest| rest.bytes > 0)
    }

    pub fn rest(&self) -> Option<Rest> {
        let (data, _) = self.header.as_ref()?;
        Some(Rest {
            bytes: (data.offset + data.length - self.received_to) as usize,
            wants_ack: data.wants_ack,
        })
    }

    fn skip_to(&mut self, offset: u32, call: &mut Call<'_>) -> io::Result<bool> {
        while self.received_to < offset {
            match call.try_discard((offset - self.received_to) as usize)? {
                0 => return Ok(false),
                bytes => self.received_to += bytes as u32,
            }
        }
        Ok(true)
    }
}
