//! A small write runs to completion on the thread that received it.
//!
//! Handing a write to one thread to be sent on and to another to be staged takes longer than sending it. So the step
//! that takes it in leaves both jobs here, and the receiver does them once it has left the replica's lock: first the
//! sending, which never waits, and then the staging.
//!
//! Invariants:
//! - A job that is not kept here goes to a pool at once, and one that is kept is done by [`InlineWork::run_after_lock`].
//! - A stalled drive holds only a few of the threads that all the server's drives share.

use std::sync::Arc;

use catena_chunks::{Class, Reservation};
use catena_types::Patch;
use tokio::sync::OwnedSemaphorePermit;

use super::forward::{Forward, InFlight};
use super::peer_data::Origin;
use super::{DiskWork, ReplicaHandle};
use crate::target::Target;

const MAX_BYTES: u32 = 128 << 10;
/// With more writes than this at a drive, a hand-over is the least of their waits.
pub const THREADS_FOR_EACH_DRIVE: usize = 16;

/// What the thread behind a step brings to it, and takes away. By default, nothing.
#[derive(Default)]
pub struct InlineWork {
    /// Set aside for the write beforehand.
    pub reservation: Option<Reservation>,
    /// Of the write that the step takes in. One that is held back and sent in a later step counts as a client's.
    pub origin: Origin,
    /// Without it, no job is kept.
    permit: Option<OwnedSemaphorePermit>,
    forward: Option<Forward>,
    stage: Option<Box<dyn DiskWork>>,
}

impl InlineWork {
    pub fn for_write(
        target: &Target,
        patch: Patch,
        origin: Origin,
        reservation: Option<Reservation>,
    ) -> Self {
        let permit =
            (patch.length <= MAX_BYTES).then(|| target.inline_work_permits.clone().try_acquire_owned().ok());
        Self { reservation, origin, permit: permit.flatten(), ..Self::default() }
    }

    pub fn forward(&mut self, forward: Forward) {
        match self.forward {
            None if self.permit.is_some() => self.forward = Some(forward),
            _ => forward.hand_over(),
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
        let in_flight = self.forward.and_then(Forward::start);
        self.stage.into_iter().for_each(|work| handle.run_disk_work(work));
        in_flight
    }
}
