//! A small write runs to completion on the thread that received it.
//!
//! Handing a write to one thread to be sent on and to another to be staged takes longer than sending it. So the step
//! that takes it in leaves both jobs here, and the receiver does them once it has left the replica's lock: first the
//! sending, which never waits, and then the staging.
//!
//! Invariants:
//! - A job that is not kept here goes to a pool at once, and one that is kept is done by [`Errands::run`].
//! - A stalled drive holds only a few of the threads that all the server's drives share.

use std::sync::Arc;

use catena_chunks::{Class, Reservation};
use catena_types::Patch;
use tokio::sync::OwnedSemaphorePermit;

use crate::forward::{Forward, Transit};
use crate::parcel::Origin;
use crate::slot::{DiskWork, Slot};
use crate::target::Target;

const MOST_BYTES: u32 = 128 << 10;
/// With more writes than this at a drive, a hand-over is the least of their waits.
pub const THREADS_FOR_EACH_DRIVE: usize = 16;

/// What the thread behind a step brings to it, and takes away. By default, nothing.
#[derive(Default)]
pub struct Errands {
    /// Set aside for the write beforehand.
    pub room: Option<Reservation>,
    /// Of the write that the step takes in. One that is held back and sent in a later step counts as a client's.
    pub origin: Origin,
    /// Without it, no job is kept.
    turn: Option<OwnedSemaphorePermit>,
    forward: Option<Forward>,
    stage: Option<Box<dyn DiskWork>>,
}

impl Errands {
    pub fn for_write(target: &Target, patch: Patch, origin: Origin, room: Option<Reservation>) -> Self {
        let turn = (patch.length <= MOST_BYTES).then(|| target.errand_turns.clone().try_acquire_owned().ok());
        Self { room, origin, turn: turn.flatten(), ..Self::default() }
    }

    pub fn forward(&mut self, forward: Forward) {
        match self.forward {
            None if self.turn.is_some() => self.forward = Some(forward),
            _ => forward.hand_over(),
        }
    }

    pub fn stage(&mut self, slot: &Arc<Slot>, class: Class, work: impl DiskWork) {
        match self.stage {
            None if self.turn.is_some() => self.stage = Some(Box::new(work)),
            _ => slot.on_disk(class, work),
        }
    }

    /// Returns the parcel that was sent, if its receipt is still to be taken.
    pub fn run(self, slot: &Arc<Slot>) -> Option<Transit> {
        let transit = self.forward.and_then(Forward::start);
        self.stage.into_iter().for_each(|work| slot.work(work));
        transit
    }
}
