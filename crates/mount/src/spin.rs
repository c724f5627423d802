//! Busy-waiting for an event that is expected within microseconds.
//!
//! Waking a thread on an idle core takes tens of microseconds, in a virtual machine above all, and that is most of
//! what a small request costs. So a thread that expects something within such a time spins, but only while cores
//! are plainly to spare: otherwise it would take one from the very thread that it waits for.

use std::time::{Duration, Instant};

use catena_types::has_spare_cores;

/// A short time in which to spin. It is over from the start on a busy machine.
pub struct Spin {
    until: Instant,
}

impl Spin {
    pub fn up_to(limit: Duration) -> Self {
        Self { until: Instant::now() + if has_spare_cores() { limit } else { Duration::ZERO } }
    }

    /// Yields the processor once. Returns false once the time is over.
    pub fn pause(&self) -> bool {
        // The caller that has just been answered is often woken on this very core.
        std::thread::yield_now();
        Instant::now() < self.until
    }
}
