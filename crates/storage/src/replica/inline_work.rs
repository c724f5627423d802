//! A small write runs to completion on the thread that received it.
//!
//! Passing a small write to one thread to forward it, and to another to stage it, takes longer than sending it. So the
//! protocol step leaves both jobs here, and the receiving thread runs them after it has released the replica's lock:
//! first the send, which never waits, and then the staging. Of a large write it sends only the rest of a [`CutThrough`].
//!
//! Invariants:
//! - Every job either goes to a thread pool at once, or is stored here and run by [`InlineWork::run_after_lock`].
//! - A stalled drive holds only a few of the threads that all the server's drives share.

use std::sync::Arc;

use catena_chunks::{Class, Reservation};
use catena_types::Patch;
use tokio::sync::OwnedSemaphorePermit;

use super::cut_through::CutThrough;
use super::forward::{Forward, Forwarding, InFlight};
use super::peer_data::Origin;
use super::{DiskWork, ReplicaHandle};
use crate::target::Target;

const MAX_INLINE_BYTES: u32 = 128 << 10;
/// With more writes than this at one drive, passing a write to another thread adds little to its latency.
pub const THREADS_FOR_EACH_DRIVE: usize = 16;

/// A write's inputs to a protocol step, and the jobs that the step leaves for the same thread. The default value stores
/// no jobs, so all go to the thread pools.
#[derive(Default)]
pub struct InlineWork {
    /// Space that was reserved for the write before the lock was taken.
    pub reservation: Option<Reservation>,
    /// The origin of the write in this step. A write that is queued, and started by a later step, counts as a client's.
    pub origin: Origin,
    /// Jobs are stored here only if this permit was obtained.
    permit: Option<OwnedSemaphorePermit>,
    cut_through: CutThrough,
    forward: Option<Forwarding>,
    stage: Option<Box<dyn DiskWork>>,
}

impl InlineWork {
    pub fn for_write(
        target: &Target,
        patch: Patch,
        (origin, cut_through): (Origin, CutThrough),
        reservation: Option<Reservation>,
    ) -> Self {
        let permit = (patch.length <= MAX_INLINE_BYTES)
            .then(|| target.inline_work_permits.clone().try_acquire_owned().ok());
        Self { reservation, origin, cut_through, permit: permit.flatten(), ..Self::default() }
    }

    pub fn forward(&mut self, forward: Forward) {
        if self.forward.is_some() {
            return forward.send_in_background();
        }
        match forward.continue_from(&mut self.cut_through) {
            Forwarding::Whole(forward) if self.permit.is_none() => forward.send_in_background(),
            forwarding => self.forward = Some(forwarding),
        }
    }

    pub fn stage(&mut self, handle: &Arc<ReplicaHandle>, class: Class, work: impl DiskWork) {
        match self.stage {
            None if self.permit.is_some() => self.stage = Some(Box::new(work)),
            _ => handle.queue_disk_work(class, work),
        }
    }

    /// Returns the data message that was sent, if its acknowledgement is still to be taken.
    pub fn run_after_lock(self, handle: &Arc<ReplicaHandle>) -> Option<InFlight> {
        drop(self.cut_through);
        let in_flight = self.forward.and_then(|forwarding| match forwarding {
            Forwarding::Whole(forward) => forward.start(),
            Forwarding::Begun(in_flight) => in_flight.start(),
        });
        self.stage.into_iter().for_each(|work| handle.run_disk_work(work));
        in_flight
    }
}
