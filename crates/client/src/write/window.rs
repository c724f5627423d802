//! How many chunks a host sends at once. Nothing here does I/O or reads a clock.
//!
//! A fixed number caps a host at that many chunks for each write's latency, however fast its link is. So the number follows the
//! rate at which sends have lately finished. It stops growing once they queue, and the write budget bounds it. A saturated
//! network lowers it further.

use std::time::Duration;

use catena_types::{CHUNK_BYTES, Moment};

use super::resources::SENDERS;

/// The window grows while a write takes less than this.
const TARGET_LATENCY: Duration = Duration::from_millis(50);

/// A burst begins with so many. On a fast network the first of them lifts the limit within milliseconds.
pub(super) const FIRST_CHUNKS: usize = 2;

#[derive(Default)]
pub(super) struct Window {
    since: Moment,
    finished_bytes: usize,
    /// How many chunks finish within the target.
    by_rate: usize,
    /// The senders that stalled chains hold.
    stuck: usize,
    waiting: usize,
}

impl Window {
    pub fn record_finished(&mut self, bytes: usize) {
        self.finished_bytes += bytes;
    }

    /// So many senders are sending nothing, because they wait for room, say, or for one volume's meta. Others take their place.
    pub fn record_waiting(&mut self, senders: usize) {
        self.waiting = senders.min(SENDERS);
    }

    /// Measures the rate since the last call.
    pub fn tick(&mut self, stuck: usize, now: Moment) {
        let chunks = self.finished_bytes as f64 / f64::from(CHUNK_BYTES);
        let by_rate =
            (chunks * TARGET_LATENCY.div_duration_f64((now - self.since).max(TARGET_LATENCY))) as usize;
        *self = Self { since: now, finished_bytes: 0, by_rate, stuck, ..*self };
    }

    /// The number of senders. Those that are stuck may never have measured the network.
    pub fn size(&self, room_on_network: Option<usize>) -> usize {
        let room = room_on_network.unwrap_or(if self.stuck == 0 { FIRST_CHUNKS } else { SENDERS });
        room.min(self.by_rate.max(SENDERS)) + self.stuck.max(self.waiting)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn senders_that_send_nothing_take_no_room_on_the_network() {
        let mut window = Window::default();
        window.record_waiting(5);
        assert_eq!([None, Some(1)].map(|room| window.size(room)), [5 + FIRST_CHUNKS, 6]);
    }

    #[test]
    fn the_window_grows_until_the_link_is_full_and_no_further() {
        // Without a queue, a write takes 20 ms, or a fifth of a tick.
        for (chunks_per_tick, expected) in [(3, SENDERS), (60, SENDERS), (1000, 500)] {
            let (mut window, mut size) = (Window::default(), SENDERS);
            for tick in 1..10 {
                window.record_finished(chunks_per_tick.min(5 * size) * CHUNK_BYTES as usize);
                window.tick(0, Moment(Duration::from_millis(100 * tick)));
                size = window.size(Some(usize::MAX));
            }
            assert_eq!(size, expected);
        }
    }
}
