//! Finds the server that makes writes late, so that new chunks avoid it without a verdict from the manager.
//!
//! A write is as slow as the worst link on its path. So a late write counts against each of its servers, and a prompt one
//! clears each of its servers. Only the one at fault is never cleared.
//!
//! There is no I/O here, and time is an argument. Nothing here affects correctness, only where requests go.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// A write is late if it takes this long, and `LATE_FACTOR` times as long as the median of the latest `PEERS`.
const MIN_LATE: Duration = Duration::from_millis(1500);
const LATE_FACTOR: u32 = 2;
const PEERS: usize = 15;
/// One late write does not say which of its servers is at fault.
const STRIKES: u32 = 2;
/// Afterwards the server is tried again, which is how its recovery is noticed.
const AVOIDED_FOR: Duration = Duration::from_secs(10);
/// A server that is avoided cannot be cleared, so only the likeliest are.
const MAX_AVOIDED: usize = 2;

/// The outcomes of this host's large writes.
#[derive(Default)]
pub struct Laggards {
    /// For each server, the late writes since its last prompt one, and when the latest ended.
    strikes: HashMap<SocketAddr, (u32, Instant)>,
    answered_in: VecDeque<Duration>,
    last_prompt_answer: Option<Instant>,
}

impl Laggards {
    pub fn record_answer(&mut self, servers: &[SocketAddr], took: Duration, now: Instant) {
        if self.is_late(took) {
            self.blame(servers, took, now);
        } else {
            self.last_prompt_answer = Some(now);
            self.strikes.retain(|server, _| !servers.contains(server));
        }
        self.answered_in.truncate(PEERS - 1);
        self.answered_in.push_front(took);
    }

    /// The writer stopped waiting, perhaps because a copy on another chain was quicker.
    pub fn record_abandoned(&mut self, servers: &[SocketAddr], waited: Duration, now: Instant) {
        if self.is_late(waited) {
            self.blame(servers, waited, now);
        }
    }

    pub fn contains(&self, server: SocketAddr, now: Instant) -> bool {
        let current = |&(strikes, at): &(u32, Instant)| if now - at < AVOIDED_FOR { strikes } else { 0 };
        let own = self.strikes.get(&server).map_or(0, current);
        own >= STRIKES && self.strikes.values().filter(|other| current(other) >= own).count() <= MAX_AVOIDED
    }

    fn is_late(&self, took: Duration) -> bool {
        let quicker = self.answered_in.iter().filter(|&&peer| peer * LATE_FACTOR <= took);
        took >= MIN_LATE && 2 * quicker.count() > self.answered_in.len()
    }

    fn blame(&mut self, servers: &[SocketAddr], waited: Duration, now: Instant) {
        // Unless another write got through meanwhile, this host or the whole cluster may have stood still.
        if self.last_prompt_answer.is_none_or(|at| now - at > waited) {
            return;
        }
        for &server in servers {
            let (strikes, at) = self.strikes.entry(server).or_insert((0, now));
            (*strikes, *at) = (strikes.saturating_add(1), now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn servers<const COUNT: usize>(ports: [u16; COUNT]) -> [SocketAddr; COUNT] {
        ports.map(|port| ([127, 0, 0, 1], port).into())
    }

    #[test]
    fn only_the_server_that_late_writes_have_in_common_is_avoided_and_only_for_a_time() {
        let (mut laggards, now, second) = (Laggards::default(), Instant::now(), Duration::from_secs(1));
        laggards.record_answer(&servers([2, 3, 4]), second, now);
        laggards.record_abandoned(&servers([1, 2, 3]), 3 * second, now);
        laggards.record_answer(&servers([2, 1, 4]), 3 * second, now);
        laggards.record_answer(&servers([2, 3, 5]), second, now);
        assert_eq!(servers([1, 2, 3, 4]).map(|it| laggards.contains(it, now)), [true, false, false, false]);
        assert!(!laggards.contains(servers([1])[0], now + AVOIDED_FOR));
    }

    #[test]
    fn no_server_is_avoided_while_all_writes_are_slow() {
        let (mut laggards, now, chain) = (Laggards::default(), Instant::now(), servers([1, 2, 3]));
        for seconds in [20, 30, 25, 35, 30] {
            laggards.record_answer(&chain, Duration::from_secs(seconds), now);
            assert!(!laggards.contains(chain[0], now));
        }
    }
}
