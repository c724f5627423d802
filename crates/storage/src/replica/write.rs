//! How a write that has been received enters a replica: from a client at the head, from the predecessor elsewhere.
//!
//! Reads of the chain need the replica's lock, so a write must not hold it while it waits for the drive or the
//! network. [`ReplicaHandle::write`] therefore has three steps:
//!
//! 1. **Before the lock**, it reserves space on the drive. The head also reads the blocks that the write changes only in
//!    part, and refuses the write if no drive has them: once it is ordered, it cannot be refused for that.
//! 2. **Under the lock**, the protocol orders the write, and returns two actions: forward it, and stage it.
//! 3. **After the lock**, those actions run: on this thread for a small write ([`InlineWork`]), else on thread pools.
//!
//! The rest reaches the replica as separate events: `Staged` when the drive has synced, then the neighbours' `Commit`
//! and `Ack`.

use std::sync::Arc;
use std::sync::mpsc::Receiver;

use catena_chain::{Envelope, Event};
use catena_chunks::Reservation;
use catena_types::{ChainVersion, ChunkId, Patch, Payload, Refusal, Write};

use super::cut_through::CutThrough;
use super::forward::InFlight;
use super::inline_work::InlineWork;
use super::peer_data::Origin;
use super::{Answer, ReplicaHandle};
use crate::target::Target;

impl ReplicaHandle {
    /// Starts a client's write at the head. Returns the channel on which the answer will arrive and, if this thread
    /// has forwarded the write, the send that the caller must finish.
    pub fn submit_write(
        self: &Arc<Self>,
        chain_version: ChainVersion,
        write: Write,
        patch: Patch,
        payload: Payload,
        arrival: (Origin, CutThrough),
    ) -> Result<(Receiver<Answer>, Option<InFlight>), Refusal> {
        let mut reservation = self.reserve_before_lock(write.chunk, patch);
        reservation.iter_mut().try_for_each(|reservation| self.gather_edges(write.chunk, reservation))?;
        Ok(self.write(patch, arrival, reservation, |inline_work| {
            self.submit(inline_work, |ticket| Event::Write { ticket, chain_version, write, payload })
        }))
    }

    /// Starts a write from the predecessor, whose `Stage` message is in `envelope`. If this thread has forwarded the
    /// write, returns the send that the caller must finish.
    pub(super) fn submit_stage(
        self: &Arc<Self>,
        chunk: ChunkId,
        patch: Patch,
        envelope: Envelope,
        payload: Payload,
        arrival: (Origin, CutThrough),
    ) -> Option<InFlight> {
        let reservation = self.reserve_before_lock(chunk, patch);
        let ((), in_flight) = self.write(patch, arrival, reservation, |inline_work| {
            self.step_locked(&mut self.lock(), inline_work, Event::Peer { envelope, payload });
        });
        in_flight
    }

    /// The last two steps. `step_replica` takes the lock, and releases it before it returns.
    fn write<T>(
        self: &Arc<Self>,
        patch: Patch,
        arrival: (Origin, CutThrough),
        reservation: Option<Reservation>,
        step_replica: impl FnOnce(&mut InlineWork) -> T,
    ) -> (T, Option<InFlight>) {
        let mut inline_work = InlineWork::for_write(&self.target, patch, arrival, reservation);
        let result = step_replica(&mut inline_work);
        (result, inline_work.run_after_lock(self))
    }

    /// Growing a file can wait for the file system's journal. Under the lock, that wait would block the chain's reads
    /// and the target's input queue. If this fails, the protocol step tries again and handles the error.
    fn reserve_before_lock(&self, chunk: ChunkId, patch: Patch) -> Option<Reservation> {
        let Target { meter, drive, lineage_guard, .. } = &*self.target;
        // This counts as busy time, so that a drive which blocks every write here is still reported as stalled.
        let reserve = || {
            lineage_guard.record_format_level(drive);
            drive.reserve(self.id, chunk, patch)
        };
        meter.time_busy(drive, reserve).ok()
    }
}
