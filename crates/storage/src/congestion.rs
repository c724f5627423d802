//! Lengthens timeouts while this server's network link is saturated.
//!
//! A transfer that times out is sent again from its start, over the same link. If that makes the next transfer time out
//! too, the link stays full and nothing arrives. So the timeouts that guard against a frozen peer grow with the latency
//! of this server's own heartbeats.

use std::time::{Duration, Instant};

use catena_types::heartbeat::QUICK_HEARTBEAT;
use parking_lot::Mutex;

use crate::link_permits::LinkPermits;
use crate::link_queue::LinkQueue;

/// The delay is a moving average: each heartbeat has a weight of 1/`RISE` if it is slower, and 1/`FALL` if it is
/// quicker. It falls slowly, because a link that drops packets makes only a few heartbeats late.
const RISE: u32 = 4;
const FALL: u32 = 24;
/// For each step by which the delay exceeds `QUICK_HEARTBEAT`, a timeout grows by its base length.
const STEP: Duration = Duration::from_millis(10);
const MAX_TIMEOUT_FACTOR: f64 = 10.0;

/// How full this server's link is, and the permits that large writes need while it is full.
pub struct Congestion {
    delay: Mutex<Duration>,
    pub inbound: LinkPermits,
    pub outbound: LinkPermits,
    pub queue: LinkQueue,
}

impl Congestion {
    pub fn new(large_writes_at_once: usize) -> Self {
        let [inbound, outbound] = [large_writes_at_once; 2].map(LinkPermits::new);
        Self { delay: Mutex::default(), inbound, outbound, queue: LinkQueue::default() }
    }

    pub fn record_heartbeat(&self, took: Duration) {
        let mut delay = self.delay.lock();
        *delay =
            if took > *delay { *delay + (took - *delay) / RISE } else { *delay - (*delay - took) / FALL };
    }

    pub fn delay(&self) -> Duration {
        *self.delay.lock()
    }

    pub fn is_link_full(&self) -> bool {
        self.delay() > QUICK_HEARTBEAT
    }

    /// While the link has room, a late write is its sender's trouble.
    pub fn queued_writes(&self) -> u32 {
        if self.is_link_full() || catena_types::trial::on("anylink") { self.queue.length(Instant::now()) } else { 0 }
    }

    pub fn scale_timeout(&self, timeout: Duration) -> Duration {
        let steps = self.delay().saturating_sub(QUICK_HEARTBEAT).div_duration_f64(STEP);
        timeout.mul_f64((1.0 + steps).min(MAX_TIMEOUT_FACTOR))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_that_drops_one_heartbeat_in_ten_earns_a_longer_timeout_until_it_stops() {
        let (congestion, timeout) = (Congestion::new(4), Duration::from_secs(1));
        let note = |ms| congestion.record_heartbeat(Duration::from_millis(ms));
        (0..50).for_each(|beat| note(if beat % 10 == 0 { 250 } else { 2 }));
        assert!(congestion.scale_timeout(timeout) > 4 * timeout);
        (0..50).for_each(|_| note(2));
        assert_eq!(congestion.scale_timeout(timeout), timeout);
    }
}
