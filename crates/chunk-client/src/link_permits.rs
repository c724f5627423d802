//! Keeps this host's whole chunks from crowding its small writes out of a slow network.
//!
//! TCP shares a link equally among connections, so an append beside 32 chunks gets a thirty-third of it, at each of three
//! hops. The servers cannot hold back what a host has already sent. So a host sends each server only as many chunks at
//! once as arrive there in a second. A burst of writes begins with one, which on a fast network lifts the limit within
//! milliseconds.
//!
//! Nothing here affects correctness, only when requests are sent.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::deadline::TICK;
use crate::{Deadline, Error};

/// While a chunk takes no longer than this to arrive, an append beside it is quick too.
const TRANSFER_TIME: Duration = Duration::from_secs(1);
/// A network that was fast for the last checkpoint may be saturated by the next.
const LIMIT_REMEMBERED_FOR: Duration = Duration::from_secs(5);
/// A server on a full link lets each write wait about this long for the one before it. On a fast network, a server that
/// does not read has another reason, so the wait is at most `SERVER_SLOWNESS` times the write's time on the network.
const MAX_WAIT_FOR_SERVER: Duration = Duration::from_secs(2);
const SERVER_SLOWNESS: u32 = 20;
const MIN_TICK: Duration = Duration::from_millis(1);

/// The permits for each server, which are handed out in order of arrival.
#[derive(Default)]
pub struct LinkPermits {
    servers: Mutex<HashMap<SocketAddr, Server>>,
    changed: Condvar,
}

#[derive(Default)]
struct Server {
    held: usize,
    /// The tickets of the writes that wait.
    waiting: VecDeque<u64>,
    last_ticket: u64,
    /// When a chunk last arrived, and how many may therefore be on their way at once.
    measured: Option<(Instant, usize)>,
}

impl Server {
    fn limit(&self, now: Instant) -> Option<usize> {
        self.measured.filter(|&(at, _)| now - at < LIMIT_REMEMBERED_FOR).map(|(_, limit)| limit)
    }

    fn admits(&self, ticket: u64, now: Instant) -> bool {
        let room = self.limit(now).unwrap_or(1).saturating_sub(self.held);
        self.waiting.iter().take(room).any(|&waiting| waiting == ticket)
    }
}

/// One chunk's use of the network. Dropping it lets the next go.
pub struct LinkPermit<'a> {
    permits: &'a LinkPermits,
    server: SocketAddr,
    began: Instant,
    last_on_network: Instant,
    /// Other writes may be waiting to learn that the network is fast.
    is_first: bool,
    has_arrived: bool,
}

/// Where a write's bytes are.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Progress {
    OnNetwork,
    /// The server is not reading them.
    HeldBack,
    Arrived,
}

impl LinkPermits {
    /// Waits for a permit, but only while the write `is_wanted` on this server.
    pub fn take(
        &self,
        server: SocketAddr,
        deadline: Deadline<'_>,
        is_wanted: impl Fn() -> bool,
    ) -> Result<Option<LinkPermit<'_>>, Error> {
        let mut servers = self.servers.lock();
        let state = servers.entry(server).or_default();
        state.last_ticket += 1;
        let (ticket, mut outcome) = (state.last_ticket, Ok::<_, Error>(true));
        state.waiting.push_back(ticket);
        while matches!(outcome, Ok(true)) && !servers[&server].admits(ticket, Instant::now()) {
            self.changed.wait_for(&mut servers, 2 * TICK);
            outcome = MutexGuard::unlocked(&mut servers, || {
                deadline.check(format_args!("earlier writes to the storage server at {server}"))?;
                Ok(is_wanted())
            });
        }
        let (state, began) = (servers.entry(server).or_default(), Instant::now());
        state.waiting.retain(|&waiting| waiting != ticket);
        self.changed.notify_all();
        Ok(outcome?.then(|| {
            state.held += 1;
            let is_first = state.limit(began).is_none();
            LinkPermit { permits: self, server, began, last_on_network: began, is_first, has_arrived: false }
        }))
    }
}

impl LinkPermit<'_> {
    /// Call at every step of the write. Returns whether the permit is still needed.
    ///
    /// A write that has arrived keeps it while the two other members get their copies. It does not keep it until
    /// it is answered, or a chain that takes no writes would hold up the server's other chains.
    pub fn record(&mut self, progress: Progress, now: Instant) -> bool {
        if progress == Progress::OnNetwork {
            self.last_on_network = now;
        }
        let took = (self.last_on_network - self.began).max(MIN_TICK);
        if progress == Progress::Arrived && !std::mem::replace(&mut self.has_arrived, true) {
            let mut servers = self.permits.servers.lock();
            let state = servers.entry(self.server).or_default();
            let limit = (state.held as f64 * TRANSFER_TIME.div_duration_f64(took)).ceil();
            state.measured = Some((now, limit as usize));
            self.permits.changed.notify_all();
        }
        now - self.last_on_network < MAX_WAIT_FOR_SERVER.min(SERVER_SLOWNESS * took).max(2 * took)
    }

    /// How soon [`Self::record`] should be called again. No event marks the arrival.
    pub fn max_tick(&self) -> Duration {
        if self.is_first && !self.has_arrived {
            MIN_TICK.max(self.began.elapsed() / 4)
        } else {
            Duration::MAX
        }
    }
}

impl Drop for LinkPermit<'_> {
    fn drop(&mut self) {
        self.permits.servers.lock().entry(self.server).or_default().held -= 1;
        self.permits.changed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn try_take(permits: &LinkPermits, port: u16) -> Option<LinkPermit<'_>> {
        permits.take(([127, 0, 0, 1], port).into(), Deadline::default(), || false).unwrap()
    }

    #[test]
    fn a_server_is_sent_as_many_chunks_at_once_as_arrive_in_a_second() {
        for (took_ms, limit) in [(3000, 1), (300, 4), (101, 10)] {
            let permits = LinkPermits::default();
            let mut first = try_take(&permits, 1).unwrap();
            assert!(try_take(&permits, 1).is_none() && try_take(&permits, 2).is_some());
            let now = first.began + Duration::from_millis(took_ms);
            assert!(first.record(Progress::OnNetwork, now) && first.record(Progress::Arrived, now));
            drop(first);
            assert_eq!(Vec::from_iter(std::iter::from_fn(|| try_take(&permits, 1))).len(), limit);
        }
    }

    #[test]
    fn a_write_that_is_cancelled_while_it_waits_holds_up_no_other() {
        let permits = LinkPermits::default();
        let first = try_take(&permits, 1).unwrap();
        let outcome = permits.take(first.server, Deadline::default().unless(&|| true), || true);
        assert!(matches!(outcome, Err(Error::Cancelled)));
        drop(first);
        assert!(try_take(&permits, 1).is_some());
    }

    #[test]
    fn a_chunk_keeps_its_permit_while_it_may_be_on_the_network_and_no_longer() {
        let permits = LinkPermits::default();
        let mut permit = try_take(&permits, 1).unwrap();
        let began = permit.began;
        let mut is_kept = |progress, seconds| permit.record(progress, began + Duration::from_secs(seconds));
        assert!(!is_kept(Progress::HeldBack, 1));
        assert!(is_kept(Progress::OnNetwork, 5) && is_kept(Progress::Arrived, 14));
        assert!(!is_kept(Progress::Arrived, 15));
    }
}
