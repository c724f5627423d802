//! Monotonic time as a plain value, so that state machines can take it as an argument.

use std::ops::{Add, Sub};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// A reading of one machine's monotonic clock. Readings of different machines cannot be compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Moment(pub Duration);

impl Moment {
    /// Earlier than every reading.
    pub const ZERO: Self = Self(Duration::ZERO);

    /// Reads the clock that keeps running while the machine is suspended, as leases require.
    pub fn now() -> Self {
        if let Some(scheduler) = catena_os::simulation::scheduler() {
            return Self(scheduler.now());
        }
        let time = clock_gettime(ClockId::Boottime);
        Self(Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
    }
}

impl Add<Duration> for Moment {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0 + span)
    }
}

impl Sub for Moment {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}
