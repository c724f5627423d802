//! Uses the meta leader as a relay to a chain that this host cannot reach, so that other hosts that need its files do
//! not wait for the partition to end. All writes are relayed, and so are the reads that a flush depends on. Other reads
//! wait, because they would saturate meta's link. Questions about chunks in doubt reach meta in the same way.

use std::time::Duration;

use catena_chunk_client::{Arbiter, Relay};
use catena_os::thread;
use catena_types::Era;
use catena_wire::meta::{self, DoubtQuery, RelayedWrite, Reply, Request, Verdict, VolumeId};
use catena_wire::storage::{Response, Route};
use catena_wire::task;
use rustix::io::Errno;

use super::{ChunkIo, StoredChunk};
use crate::piece::Piece;
use crate::{Error, Result, interrupt};

/// Relayed chunks share a connection with this host's other calls to meta, which must not queue behind a whole
/// checkpoint.
pub(super) const MAX_RELAYED_CHUNKS: usize = 4;
const READ_RETRY_PAUSE: Duration = Duration::from_millis(250);

impl Relay for ChunkIo {
    fn pass_on(
        &self,
        volume: VolumeId,
        route: Route,
        write: Option<RelayedWrite>,
        is_wanted: &dyn Fn() -> bool,
    ) -> Option<Response> {
        let is_bulk = write.is_some();
        match self.ask_relay(volume, &Request::Relay { route, write }, is_bulk, is_wanted)? {
            Ok(Reply::Relayed(response)) => response,
            _ => None,
        }
    }
}

impl Arbiter for ChunkIo {
    fn judge(&self, query: DoubtQuery, is_wanted: &dyn Fn() -> bool) -> Option<Verdict> {
        match self.ask_relay(VolumeId::of(query.chunk.inode), &Request::Judge(query), false, is_wanted)? {
            Ok(Reply::Verdict(verdict)) => Some(verdict),
            _ => None,
        }
    }

    fn is_settled(&self, query: DoubtQuery, is_wanted: &dyn Fn() -> bool) -> bool {
        let (volume, request) = (VolumeId::of(query.chunk.inode), Request::CheckSettled(query));
        matches!(self.ask_relay(volume, &request, false, is_wanted), Some(Ok(Reply::Done)))
    }

    fn era(&self, volume: VolumeId) -> Era {
        self.sessions.era(volume)
    }
}

impl ChunkIo {
    /// As [`Self::fetch`], for a read that this host must finish before it can give up the file. Returns how many of
    /// the bytes came from the chunk.
    pub fn fetch_as_writer(
        &self,
        piece: Piece,
        chunk: Option<StoredChunk>,
        into: &mut [u8],
    ) -> Result<usize> {
        let is_out_of_reach = || chunk.is_some_and(|chunk| self.chunks.is_out_of_reach(chunk.chain));
        loop {
            let part = (piece, chunk, &mut *into);
            let chunk = match (self.fetch_scattered([part].into_iter(), &is_out_of_reach), chunk) {
                (Err(error), Some(chunk)) if error.is_errno(Errno::INTR) => chunk,
                (outcome, _) => return outcome.map(|end| end.saturating_sub(piece.start()) as usize),
            };
            interrupt::check()?;
            let request = Request::RelayRead { chain: chunk.chain, chunk: chunk.id, range: piece.in_chunk() };
            match self.ask_relay(VolumeId::of(chunk.id.inode), &request, true, &|| interrupt::check().is_ok())
            {
                Some(Ok(Reply::RelayedBytes(bytes))) if bytes.len() <= into.len() => {
                    chunk.check_length(piece.in_chunk(), bytes.len())?;
                    into[..bytes.len()].copy_from_slice(&bytes);
                    into[bytes.len()..].fill(0);
                    return Ok(bytes.len());
                }
                Some(Ok(_)) => return Err(Error::unexpected_reply()),
                Some(Err(error)) => return Err(error.into()),
                None => thread::sleep(READ_RETRY_PAUSE),
            }
        }
    }

    /// Makes one attempt. `None` means that the caller may retry.
    fn ask_relay(
        &self,
        volume: VolumeId,
        request: &Request,
        is_bulk: bool,
        is_wanted: &dyn Fn() -> bool,
    ) -> Option<meta::Response> {
        let session = self.sessions.get(volume)?;
        let mut exchange = std::pin::pin!(async {
            let _permit = if is_bulk { self.relay_permits.acquire().await.ok() } else { None };
            session.ask_once(request).await
        });
        // The caller's `is_wanted` may block, so it runs outside the runtime.
        while is_wanted() {
            let step = async { task::timeout(interrupt::POLL_INTERVAL, &mut exchange).await };
            if let Ok(response) = task::block_on(step) {
                return response;
            }
        }
        None
    }
}
