//! The clocks. `catena_types::Moment::now` follows a simulation too.

use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use crate::simulation::scheduler;

/// In place of `Instant::now`.
#[inline]
pub fn now() -> Instant {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    scheduler().map_or_else(Instant::now, |scheduler| *ORIGIN + scheduler.now())
}

/// In place of `Instant::elapsed`.
#[inline]
pub fn since(earlier: Instant) -> Duration {
    now().saturating_duration_since(earlier)
}

/// Zero if `deadline` has passed.
#[inline]
pub fn until(deadline: Instant) -> Duration {
    deadline.saturating_duration_since(now())
}

/// In place of `SystemTime::now`.
#[inline]
pub fn wall_time() -> SystemTime {
    scheduler().map_or_else(SystemTime::now, |scheduler| UNIX_EPOCH + scheduler.wall_time())
}
