//! Reads and writes of chunks, retried for as long as an outage lasts.
//!
//! This layer knows nothing of inodes, leases or buffered writes. Its callers must hold the lease that covers a
//! transfer.

mod relay;
mod stored;

use std::sync::Arc;
use std::time::Duration;

use catena_chunk_client::{Ahead, ChunkClient, Deadline, Outcome};
use catena_types::{Epoch, Operation, Patch, Payload, Refusal};
pub(crate) use stored::{FrozenChunks, StoredChunk};
use tokio::sync::Semaphore;

use crate::piece::{CHUNK, Piece};
use crate::session::SessionTable;
use crate::{Error, Result, interrupt};

/// As on a hard NFS mount, an outage of any length is a stall and not an error.
const FOR_EVER: Duration = Duration::from_secs(365 * 24 * 3600);

/// The client's way to the storage servers.
pub(crate) struct ChunkIo {
    pub chunks: ChunkClient,
    /// For relaying through meta, and to end waits when the client stops.
    sessions: Arc<SessionTable>,
    /// One permit for each chunk that is being relayed.
    relay_permits: Semaphore,
}

impl ChunkIo {
    pub fn new(chunks: ChunkClient, sessions: Arc<SessionTable>) -> Arc<Self> {
        Arc::new(Self { chunks, sessions, relay_permits: Semaphore::new(relay::MAX_RELAYED_CHUNKS) })
    }

    pub fn is_stopped(&self) -> bool {
        self.sessions.is_stopped()
    }

    /// Runs a call to the chains for as long as it takes, or until the caller is interrupted.
    pub fn interruptibly<T>(
        &self,
        call: impl FnOnce(Deadline<'_>) -> Result<T, catena_chunk_client::Error>,
    ) -> Result<T> {
        self.interruptibly_unless(&|| false, call)
    }

    pub fn interruptibly_unless<T>(
        &self,
        cancelled: &dyn Fn() -> bool,
        call: impl FnOnce(Deadline<'_>) -> Result<T, catena_chunk_client::Error>,
    ) -> Result<T> {
        let cancelled = || self.is_stopped() || interrupt::check().is_err() || cancelled();
        let outcome =
            call(Deadline::within(FOR_EVER).unless(&cancelled).relaying_through(self).judged_by(self));
        outcome.map_err(|error| if self.is_stopped() { Error::stopped() } else { error.into() })
    }

    /// Fills `into` with the pieces, in parallel, each from one version of its chunk. A hole, and what lies
    /// past the end of a chunk, are zeros, unless the file is known to have had bytes there.
    pub fn fetch(&self, map: &[(Piece, Option<StoredChunk>)], into: &mut [u8]) -> Result<()> {
        self.fetch_stored(map, into).map(drop)
    }

    /// As [`Self::fetch`]. Returns how far into the buffer the last byte that came from a chunk lies.
    pub fn fetch_stored(&self, map: &[(Piece, Option<StoredChunk>)], mut into: &mut [u8]) -> Result<usize> {
        let parts = map.iter().map(|&(piece, chunk)| {
            let part = into.split_off_mut(..piece.length as usize).expect("the pieces add up to the buffer");
            (piece, chunk, part)
        });
        let stored_end = self.fetch_scattered(parts, &|| false)?;
        Ok(map.first().map_or(0, |(first, _)| stored_end.saturating_sub(first.start()) as usize))
    }

    /// As [`Self::fetch`], with a buffer for each piece. Returns the offset in the file after the last byte that came
    /// from a chunk.
    pub fn fetch_scattered<'a>(
        &self,
        parts: impl Iterator<Item = (Piece, Option<StoredChunk>, &'a mut [u8])>,
        cancelled: &dyn Fn() -> bool,
    ) -> Result<u64> {
        let (mut requests, mut chunks, mut stored_end) = (Vec::new(), Vec::new(), 0);
        for (piece, chunk, part) in parts {
            match chunk {
                Some(chunk) => {
                    requests.push(catena_chunk_client::Piece::new(chunk.chain, chunk.id, piece.offset, part));
                    chunks.push(chunk);
                }
                None => part.fill(0),
            }
        }
        let outcomes =
            self.interruptibly_unless(cancelled, |deadline| self.chunks.read(&mut requests, deadline))?;
        for ((request, outcome), chunk) in requests.iter_mut().zip(outcomes).zip(chunks) {
            let bytes = complete(chunk, request, outcome)?;
            if bytes > 0 {
                stored_end = request.chunk.index * CHUNK + u64::from(request.offset) + bytes as u64;
            }
        }
        Ok(stored_end)
    }

    /// As [`Self::fetch`], but this host's concurrent readers of the piece share one fetch. For shared files only: the
    /// caches are enough for a file that nobody is writing.
    pub fn fetch_coalesced(&self, piece: Piece, chunk: StoredChunk, into: &mut [u8]) -> Result<()> {
        let mut request = catena_chunk_client::Piece::new(chunk.chain, chunk.id, piece.offset, into);
        let outcome = self.interruptibly(|deadline| self.chunks.read_coalesced(&mut request, deadline))?;
        complete(chunk, &mut request, outcome).map(drop)
    }

    /// Asks for a piece that [`Self::fetch_asked`] will receive in parts.
    pub fn ask_ahead(&self, piece: Piece, chunk: StoredChunk) -> Ahead {
        self.chunks.ask_ahead(chunk.chain, chunk.id, piece.offset..piece.offset + piece.length)
    }

    /// As [`Self::fetch`]. Only for a file that nobody is writing, since the parts can come from different replicas.
    pub fn fetch_asked(
        &self,
        piece: Piece,
        chunk: Option<StoredChunk>,
        ahead: Option<&mut Ahead>,
        into: &mut [u8],
    ) -> Result<()> {
        let Some(chunk) = chunk else {
            into.fill(0);
            return Ok(());
        };
        let request = catena_chunk_client::Piece::new(chunk.chain, chunk.id, piece.offset, into);
        let mut requests = [catena_chunk_client::Piece { ahead, ..request }];
        let outcomes = self.interruptibly(|deadline| self.chunks.read(&mut requests, deadline))?;
        complete(chunk, &mut requests[0], outcomes[0]).map(drop)
    }

    /// Changes a chunk that must exist already.
    pub fn patch(
        &self,
        chunk: StoredChunk,
        epoch: Epoch,
        patch: Patch,
        payload: &Payload,
        deadline: Deadline<'_>,
    ) -> Result<(), catena_chunk_client::Error> {
        self.write(chunk, epoch, (patch, false), payload, deadline)
    }

    /// Changes a chunk, which it may `create`. Every patch to a chunk of a layout passes here, and a frozen chunk is
    /// refused.
    pub fn write(
        &self,
        chunk: StoredChunk,
        epoch: Epoch,
        (patch, create): (Patch, bool),
        payload: &Payload,
        deadline: Deadline<'_>,
    ) -> Result<(), catena_chunk_client::Error> {
        if chunk.is_frozen() {
            tracing::error!(chunk = %chunk.id, "refusing to patch a chunk of a snapshot");
            return Err(catena_chunk_client::Error::Refused {
                chain: chunk.chain,
                refusal: Refusal::Invalid,
            });
        }
        let (operation, deadline) = (Operation::Patch { patch, create }, deadline.within_file(chunk.part));
        self.chunks.write(chunk.chain, chunk.id, epoch, operation, payload, deadline).map(drop)
    }
}

/// Zero-fills the buffer past the end of the chunk, and returns how many bytes the chunk supplied.
fn complete(
    chunk: StoredChunk,
    request: &mut catena_chunk_client::Piece<'_>,
    outcome: Outcome,
) -> Result<usize> {
    let Outcome::Filled { bytes, .. } = outcome else {
        return Err(Error::io(format!("chunk {} is missing from chain {}", request.chunk, request.chain)));
    };
    chunk.check_length(request.offset..request.offset + request.into.len() as u32, bytes)?;
    request.into[bytes..].fill(0);
    Ok(bytes)
}
