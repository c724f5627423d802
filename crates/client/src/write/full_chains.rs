//! Stores a buffered write whose chunk is on a full chain.
//!
//! The write was promised room in the cluster, not on that chain. So the chunk is copied to another chain together with the
//! write, and the next commit names the copy and discards the original. If the writer is lost before that, the file keeps
//! the original.

use std::time::Duration;

use catena_os::thread;
use catena_types::{ChunkId, Feature, Moment, Refusal};

use super::placement::{NewChunk, PAUSE_WHEN_FULL};
use super::race::Placed;
use super::resources::Send;
use crate::Result;
use crate::chunk_io::StoredChunk;
use crate::client::Core;

/// A drive has freed the bytes that earlier overwrites replaced within this time.
const RECLAIMED_WITHIN: Duration = Duration::from_secs(1);
/// Long enough for several rounds of chains.
const SEARCH_TO_MOVE: Duration = Duration::from_secs(2);

impl Core {
    /// Returns the chunk's new place, if it had to move.
    pub(super) fn overwrite_or_move(&self, send: &Send, chunk: StoredChunk) -> Result<Option<Placed>> {
        let began = Moment::now();
        loop {
            match self.overwrite(send, chunk) {
                Err(refusal) if refusal.is_refusal(&Refusal::NoSpace) => {
                    if Moment::now() - began >= RECLAIMED_WITHIN {
                        let may_move = chunk.id.generation != send.epoch.0
                            || self.io.chunks.format_level().allows(Feature::MovedChunks);
                        return may_move
                            .then(|| self.move_chunk(send, chunk).ok())
                            .flatten()
                            .map(Some)
                            .ok_or(refusal);
                    }
                    thread::sleep(PAUSE_WHEN_FULL);
                }
                outcome => return outcome.map(|()| None),
            }
        }
    }

    fn move_chunk(&self, send: &Send, original: StoredChunk) -> Result<Placed> {
        let Send { epoch, index, ref sends, .. } = *send;
        let payload = self.merge_with_stored(send, original)?;
        sends.record_loser(index, original.chain);
        let chunk = ChunkId { generation: epoch.0, ..original.id };
        let copy = NewChunk { chunk, epoch, payload, sends, patience: SEARCH_TO_MOVE };
        let mut placed = copy.place(&self.io, &self.writes.hedging)?;
        // Meta itself discards an original of an older generation.
        placed.losers.extend((chunk == original.id).then_some(original.chain));
        Ok(placed)
    }
}
