//! Pauses between retries. They double, so that a crowd's retries do not keep a server overloaded, and they are drawn at
//! random, so that callers that failed together do not return together.

use std::time::Duration;

/// The pauses of one caller that keeps failing.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    next: Duration,
    longest: Duration,
}

impl Backoff {
    /// Each pause lies between a half and the whole of a limit, which doubles from `first` to `longest`.
    pub const fn new(first: Duration, longest: Duration) -> Self {
        Self { next: first, longest }
    }

    /// How long to wait after one more failure.
    pub fn next_pause(&mut self) -> Duration {
        let limit = self.next;
        self.next = self.longest.min(2 * limit);
        limit.mul_f64(catena_os::random_range(0.5..=1.0))
    }
}

impl Default for Backoff {
    /// For a call that an application awaits. The pauses stay much shorter than a failover.
    fn default() -> Self {
        Self::new(Duration::from_millis(5), Duration::from_millis(100))
    }
}
