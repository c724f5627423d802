//! Counts the TCP segments that this server has lately sent to each other server, and how many were retransmissions.
//!
//! The manager compares these counts across servers to find a link that loses packets. The window has a hard edge: a
//! lossy path carries so little that, in a moving average, the traffic from before the fault would hide it.

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use catena_types::Moment;
use catena_types::heartbeat::Segments;
use catena_wire::Lane;
use parking_lot::Mutex;

const WINDOW: Duration = Duration::from_secs(2);
/// Counts that are closer together than this share an entry.
const RESOLUTION: Duration = Duration::from_millis(100);
/// Keeps heartbeats small. A transfer that is held up is counted again and again, so it is among the most recent.
const MAX_REPORTED: usize = 16;

/// The recent segment counts for each neighbouring server.
#[derive(Default)]
pub struct Retransmissions {
    /// Oldest first.
    by_neighbour: Mutex<HashMap<SocketAddr, VecDeque<(Moment, Segments)>>>,
}

impl Retransmissions {
    /// Adds what the lane has sent since it was last counted.
    pub fn count(&self, neighbour: SocketAddr, lane: &mut Lane) {
        self.add(neighbour, lane.take_segments(), Moment::now());
    }

    fn add(&self, neighbour: SocketAddr, more: Segments, now: Moment) {
        let mut by_neighbour = self.by_neighbour.lock();
        let counts = by_neighbour.entry(neighbour).or_default();
        match counts.back_mut() {
            Some((at, count)) if now - *at < RESOLUTION => *count = *count + more,
            _ => counts.push_back((now, more)),
        }
    }

    /// The totals within the window, for the neighbours that were counted most recently.
    pub fn report(&self, now: Moment) -> Vec<(SocketAddr, Segments)> {
        let mut totals = Vec::new();
        self.by_neighbour.lock().retain(|&neighbour, counts| {
            counts.retain(|&(at, _)| now - at < WINDOW);
            let total = counts.iter().map(|&(_, count)| count).sum();
            totals.extend(counts.back().map(|&(at, _)| (at, neighbour, total)));
            !counts.is_empty()
        });
        totals.sort_unstable_by_key(|&(at, ..)| Reverse(at));
        totals.into_iter().take(MAX_REPORTED).map(|(_, neighbour, total)| (neighbour, total)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heavy_traffic_before_a_fault_stops_hiding_it_once_the_window_has_passed() {
        let (counts, neighbour) = (Retransmissions::default(), SocketAddr::from(([10, 0, 0, 1], 7002)));
        let at = |ms| Moment(Duration::from_millis(ms));
        counts.add(neighbour, Segments { sent: 100_000, resent: 0 }, at(0));
        for ms in [500, 550, 1500] {
            counts.add(neighbour, Segments { sent: 10, resent: 3 }, at(ms));
        }
        assert_eq!(counts.report(at(2000)), [(neighbour, Segments { sent: 30, resent: 9 })]);
        assert_eq!(counts.report(at(3500)), []);
    }
}
