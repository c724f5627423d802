//! Moves a chunk off a chain that lacks copies, so that its owner's writes need not wait for the chain's repair.
//!
//! The owner reads the chunk, lays its bytes over it and creates the result on another chain, as it does with a
//! [frozen chunk](super::copy_on_write). The next commit puts the copy in the chunk's place. A patch that was given up can
//! then land only on the old chunk.
//!
//! Invariant: the copy never goes to a chain that the chunk has [left](super::outbox::Outbox::chains_left) in this epoch.
//! It would have the identifier of a chunk that meta is deleting there.

use std::sync::atomic::Ordering;
use std::time::Duration;

use catena_os::clock;
use catena_types::sabotage::Bug;
use catena_types::{CHUNK_BYTES, ChainId, Feature, Operation, Patch, Payload, Place, Run};
use rustix::io::Errno;

use super::race::Placed;
use super::resources::Send;
use crate::Result;
use crate::chunk_io::StoredChunk;
use crate::client::Core;
use crate::inode::State;

/// Each move may add two runs. Beyond this many the writes wait, well before meta would refuse the layout.
const MAX_RUNS: usize = 100_000;
const WAIT_FOR_COMPARISON: Duration = Duration::from_secs(4);

impl State {
    /// The chains to which this chunk must not move, or `None` if it must stay where it is.
    pub(super) fn barred_chains(&self, index: u64) -> Option<Vec<ChainId>> {
        let owner = self.owner.as_ref().filter(|_| self.layout.runs().len() < MAX_RUNS)?;
        Some(owner.outbox.chains_left(index).filter(|_| !Bug::MovedToChainLeft.is_on()).collect())
    }
}

impl Core {
    /// Patches the chunk, or else returns where its copy went.
    pub(super) fn overwrite_or_move(&self, send: &Send, chunk: StoredChunk) -> Result<Option<Placed>> {
        let chunks = &self.io.chunks;
        let is_cancelled = || send.sends.cancelled.load(Ordering::Relaxed);
        // A chain that is comparing its copies usually takes writes again in a moment.
        let began = clock::now();
        let may_resume = || {
            clock::since(began) < WAIT_FOR_COMPARISON
                && chunks.chain(chunk.chain).is_some_and(|it| !it.unreconciled.is_empty())
        };
        let substitute = || {
            let barred = send.barred_chains.as_ref().filter(|_| !may_resume())?;
            chunks
                .substitute_for(chunk.chain, barred)
                .filter(|_| chunks.format_level().allows(Feature::MovedChunks))
        };
        let mut losers = Vec::from_iter((chunk.id.generation == send.epoch.0).then_some(chunk.chain));
        loop {
            if let Some(chain) = substitute() {
                losers.retain(|&loser| loser != chain);
                match self.copy_to(send, chunk, chain) {
                    Ok(run) => return Ok(Some(Placed { run, losers })),
                    Err(error) if error.is_errno(Errno::INTR) => losers.push(chain),
                    // A patch needs less room than a copy, and need not read a block that is lost.
                    Err(_) => return self.overwrite(send, chunk, &|| false).map(|()| None),
                }
            }
            match self.overwrite(send, chunk, &|| substitute().is_some()) {
                Err(error) if error.is_errno(Errno::INTR) && !is_cancelled() => {}
                outcome => return outcome.map(|()| None),
            }
        }
    }

    /// Fails with `EINTR` if `chain` stops taking writes too, or the copy is no longer needed.
    fn copy_to(&self, send: &Send, chunk: StoredChunk, chain: ChainId) -> Result<Run> {
        let mut moving = chunk;
        moving.is_moving = true;
        let payload = match send.bytes.runs() {
            [run] if run.len() == CHUNK_BYTES as usize => Payload::checksummed(0, send.bytes.bytes(run)),
            _ => self.merge_with_frozen(send, moving)?,
        };
        // The read may have shown that the chain has its copies again.
        if !self.io.chunks.lacks_copies(chunk.chain) {
            return Err(Errno::INTR.into());
        }
        let (chunks, place) = (&self.io.chunks, Place { generation: send.epoch.0, chain });
        let operation =
            Operation::Patch { patch: Patch::replace(payload.bytes().len() as u32), create: true };
        let gives_up = || send.sends.cancelled.load(Ordering::Relaxed) || chunks.lacks_copies(chain);
        self.io.interruptibly_unless(&gives_up, |deadline| {
            chunks.write(
                chain,
                place.chunk(send.inode.id, send.index),
                send.epoch,
                operation,
                &payload,
                deadline,
            )
        })?;
        Ok(Run::single(send.index, place))
    }
}
