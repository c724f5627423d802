//! Finds the servers to which this host's own link is slow or drops packets. The manager tests only servers' links.
//!
//! A transfer that the network holds up looks the same on a faulty link as on saturated ones. So it is hedged through
//! another member, and the link counts as slow only if the hedge is several times quicker. On saturated links a hedge
//! only adds load, so each one that proves nothing doubles the pause before this host's next.
//!
//! There is no I/O here, and time is an argument. Nothing here affects correctness, only where requests go.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// How long the network must have held a transfer up before it is hedged.
pub const HEDGE_AFTER: Duration = Duration::from_secs(1);
/// The same for a write, while large writes queue at most servers. Thousands of hosts are then held up at once.
pub const HEDGE_WHEN_SATURATED_AFTER: Duration = Duration::from_secs(5);
const MIN_PAUSE: Duration = Duration::from_secs(1);
const MAX_PAUSE: Duration = Duration::from_secs(32);
const SLOWNESS: u32 = 4;
/// Afterwards the link is used again, which is how its recovery is noticed.
const AVOIDED_FOR: Duration = Duration::from_secs(30);

/// The links that this host avoids, and when it may next test one.
#[derive(Default)]
pub struct SlowLinks {
    found: HashMap<SocketAddr, Instant>,
    /// The last hedge that proved nothing so far, and the pause after it.
    last_hedge: Option<(Instant, Duration)>,
}

impl SlowLinks {
    pub fn is_slow(&self, server: SocketAddr, now: Instant) -> bool {
        self.found.get(&server).is_some_and(|&at| now - at < AVOIDED_FOR)
    }

    /// Whether a transfer with `server` that has been held up for [`HEDGE_AFTER`] may be hedged now.
    pub fn spend_hedge(&mut self, server: SocketAddr, now: Instant) -> bool {
        let pause = match self.last_hedge {
            _ if self.is_slow(server, now) => return true,
            Some((at, pause)) if now - at < pause => return false,
            Some((at, pause)) if now - at < 2 * MAX_PAUSE => MAX_PAUSE.min(2 * pause),
            _ => MIN_PAUSE,
        };
        self.last_hedge = Some((now, pause));
        true
    }

    /// A hedge has ended in `hedge_took`, while the transfer with `server` has been `held_up` and still is.
    pub fn record_overtaken(
        &mut self,
        server: SocketAddr,
        held_up: Duration,
        hedge_took: Duration,
        now: Instant,
    ) {
        if held_up >= HEDGE_AFTER.max(hedge_took * SLOWNESS) && !self.is_slow(server, now) {
            tracing::warn!(%server, "this host's link to a storage server is slow, so other members are used");
            self.found.insert(server, now);
            self.last_hedge = None;
        }
    }

    /// The way around the link has failed.
    pub fn forget(&mut self, server: SocketAddr) {
        self.found.remove(&server);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SERVER: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);
    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn on_saturated_links_hedges_become_rare_and_no_link_is_avoided() {
        let (mut links, start, mut hedges) = (SlowLinks::default(), Instant::now(), 0);
        for now in (0..6_000).map(|tick| start + SECOND / 10 * tick) {
            if links.spend_hedge(SERVER, now) {
                hedges += 1;
                links.record_overtaken(SERVER, 20 * SECOND, 10 * SECOND, now);
            }
            assert!(!links.is_slow(SERVER, now));
        }
        assert!((10..25).contains(&hedges), "{hedges} in ten minutes");
    }

    #[test]
    fn a_link_that_loses_to_a_much_quicker_hedge_is_avoided_for_a_time() {
        let (mut links, now) = (SlowLinks::default(), Instant::now());
        assert!(links.spend_hedge(SERVER, now) && !links.spend_hedge(SERVER, now));
        links.record_overtaken(SERVER, SECOND, SECOND / 10, now);
        assert!(links.is_slow(SERVER, now) && (0..100).all(|_| links.spend_hedge(SERVER, now)));
        assert!(!links.is_slow(SERVER, now + AVOIDED_FOR));
    }
}
