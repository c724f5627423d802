//! Writes and reads chunks for hosts that reach meta but not the storage servers. Nothing here touches the
//! volume.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use catena_chunk_client::{Deadline, Error as ChunkError, Outcome, Piece};
use catena_types::{CHUNK_BYTES, ChainId, ChunkId, Refusal};
use catena_wire::meta::{Error, RelayedWrite, Reply, Response, VolumeId};
use catena_wire::storage::{self, Route};
use catena_wire::{Scope, task};
use tokio::sync::Semaphore;

use crate::rollbacks::OwnVolume;
use crate::term::Term;

/// Each relayed request holds a thread, and a chunk's worth of the memory for large requests. This many take
/// under half of that memory.
const MAX_RELAYS: usize = 24;
const TIMEOUT: Duration = Duration::from_secs(60);

/// The relay of one volume.
pub struct Relay {
    volume: VolumeId,
    permits: Arc<Semaphore>,
}

impl Relay {
    pub fn new(volume: VolumeId) -> Self {
        Self { volume, permits: Semaphore::new(MAX_RELAYS).into() }
    }

    /// Makes one attempt at a write, or at a ping if there is none.
    pub async fn pass_on(
        &self,
        term: Arc<Term>,
        scope: &Scope,
        route: Route,
        write: Option<RelayedWrite>,
    ) -> Response {
        self.check(scope, write.as_ref().map(|relayed| relayed.write.chunk))?;
        if write.as_ref().is_some_and(|relayed| !scope.may_send(&relayed.write)) {
            return Err(Error::Forbidden);
        } else if write.is_some() && scope.is_limited() && term.is_overfull.load(Ordering::Relaxed) {
            return Ok(Reply::Relayed(Some(storage::Response::Refused(Refusal::Busy))));
        }
        self.run(move || {
            let has_ended = || term.has_ended();
            let deadline = Deadline::within(TIMEOUT).unless(&has_ended);
            Ok(Reply::Relayed(term.chunks.deliver(route, write.as_ref(), deadline)))
        })
        .await
    }

    pub async fn read(
        &self,
        term: Arc<Term>,
        scope: &Scope,
        chain: ChainId,
        chunk: ChunkId,
        range: Range<u32>,
    ) -> Response {
        self.check(scope, Some(chunk))?;
        if range.end > CHUNK_BYTES || range.start > range.end {
            return Err(Error::Invalid);
        }
        self.run(move || {
            let mut buffer = vec![0; range.len()];
            let gives_up = || term.has_ended() || term.chunks.is_out_of_reach(chain);
            let pieces = &mut [Piece::new(chain, chunk, range.start, &mut buffer)];
            let volume = OwnVolume(&term);
            let deadline = Deadline::within(TIMEOUT).unless(&gives_up).judged_by(&volume);
            match term.chunks.read(pieces, deadline).as_deref() {
                Ok(&[Outcome::Filled { bytes, .. }]) => {
                    Ok(Reply::RelayedBytes(Bytes::from(buffer).slice(..bytes)))
                }
                Err(ChunkError::Cancelled | ChunkError::TimedOut(_)) => Err(Error::Busy),
                _ => Err(Error::Damaged),
            }
        })
        .await
    }

    /// The storage server sees only meta's credentials, so the client's are checked here.
    fn check(&self, scope: &Scope, chunk: Option<ChunkId>) -> Result<(), Error> {
        let is_foreign = chunk.is_some_and(|chunk| VolumeId::of(chunk.inode) != self.volume);
        if is_foreign || !scope.may_write(self.volume) { Err(Error::Forbidden) } else { Ok(()) }
    }

    async fn run(&self, work: impl FnOnce() -> Response + Send + 'static) -> Response {
        let permit = self.permits.clone().try_acquire_owned().map_err(|_| Error::Busy)?;
        let holding_permit = move || {
            let _permit = permit;
            work()
        };
        task::spawn_blocking(holding_permit).await.unwrap_or(Err(Error::Busy))
    }
}
