//! Decides when a target's thread may tick seldom. A cluster has thousands of drives, and most are idle or only read.

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::time::Duration;

use catena_chain::TICK;

const RESTING_TICK: Duration = Duration::from_secs(1);
/// By then the drive has freed the space of its last changes.
const QUIET_TICKS_TO_REST: u32 = 40;

/// Counts the ticks since a target last had work.
#[derive(Default)]
pub struct Rest(AtomicU32);

impl Rest {
    /// Returns whether the thread is resting, and so must be woken.
    pub fn interrupt(&self) -> bool {
        self.0.load(SeqCst) > 0 && self.0.swap(0, SeqCst) >= QUIET_TICKS_TO_REST
    }

    /// Counts a tick, and returns the time until the next.
    pub fn tick(&self) -> Duration {
        let count = |quiet| (quiet < QUIET_TICKS_TO_REST).then_some(quiet + 1);
        if self.0.fetch_update(SeqCst, SeqCst, count).is_ok() { TICK } else { RESTING_TICK }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_target_rests_after_a_quiet_time_and_its_first_work_wakes_it() {
        let rest = Rest::default();
        assert!((0..100).all(|_| rest.tick() == TICK && !rest.interrupt()));
        assert_eq!((0..100).find(|_| rest.tick() == RESTING_TICK), Some(QUIET_TICKS_TO_REST));
        assert_eq!((rest.interrupt(), rest.interrupt(), rest.tick()), (true, false, TICK));
    }
}
