//! Finds a leader whose link to the store carries its renewals, but is too narrow for its changes.
//!
//! Renewals and batches pass through one log in etcd. So if renewals keep succeeding while a batch waits, etcd itself is
//! not slow, and a standby may well do better. Such a leader pauses its renewals for long enough that a standby can take
//! over. It must not resign: if no standby is ready, it would have to load the volume again over that link.

use std::convert::Infallible;
use std::time::Duration;

use catena_os::Mutex;
use catena_store::Leader;
use catena_types::Moment;
use catena_wire::task::sleep;

/// A stall is counted in steps, so that a pause of this process, or a lack of processor time, uses up few of them.
const STEP: Duration = Duration::from_millis(100);
const STEPS_OF_A_STALL: u32 = 50;
const PAUSE: Duration = Duration::from_secs(3);

/// Times the batch that is on its way to the store.
#[derive(Default)]
pub struct CommitWatch {
    /// `None` between batches.
    steps: Mutex<Option<u32>>,
}

impl CommitWatch {
    pub fn time<T>(&self, commit: impl FnOnce() -> T) -> T {
        *self.steps.lock() = Some(0);
        let outcome = commit();
        *self.steps.lock() = None;
        outcome
    }

    pub async fn count_for_ever(&self, leader: &Leader) -> Infallible {
        loop {
            sleep(STEP).await;
            if let Some(steps) = self.steps.lock().as_mut().filter(|steps| **steps < STEPS_OF_A_STALL) {
                *steps = if leader.is_valid(Moment::now()) { *steps + 1 } else { 0 };
                if *steps == STEPS_OF_A_STALL {
                    leader.pause_renewals(PAUSE);
                    tracing::warn!(
                        "changes take too long to reach the store, so a standby may take over; check the store and the link to it"
                    );
                }
            }
        }
    }
}
