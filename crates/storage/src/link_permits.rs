//! Gives small writes their share of a full link, by letting only a few large ones use it at a time.
//!
//! TCP shares a link equally among connections, so a batch of appends among forty chunks gets a fortieth of it, at each
//! of three hops. So while its heartbeats are slow, a server limits the large writes in each direction. The limit is
//! lifted when the heartbeats become quick again, and on a link that carries a chunk quickly.
//!
//! A forwarded write waits for its permit at the sender, because a lane that has been used has a receive window of
//! several chunks, so the receiver could not hold it back. Clients cannot coordinate with each other, so a client's
//! write waits at the receiver, which does not read from its lane meanwhile.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::{FairMutex, Mutex};

use crate::congestion::Congestion;
use crate::replica::peer_data::Origin;

pub const MIN_LARGE_BYTES: usize = 1 << 20;
/// For so long after a batch of appends has passed, large writes go one at a time.
const BATCH_REMEMBERED_FOR: Duration = Duration::from_secs(5);
/// While large writes take less than this, a batch of appends beside them is quick too.
const QUICK_TRANSFER: Duration = Duration::from_millis(100);
/// After this, the next write no longer waits for one whose peer is slow or has stalled.
const MAX_PERMIT_TIME: Duration = Duration::from_secs(2);
/// Well within the minute after which a client sends a write again.
const MAX_WAIT: Duration = Duration::from_secs(30);
const CHECK_INTERVAL: Duration = Duration::from_millis(5);

/// The permits for one direction of a server's link, which are handed out in order of arrival.
pub struct LinkPermits {
    max_at_once: usize,
    /// When each permit that is still held was taken. The next write holds the lock while it waits.
    current: FairMutex<Vec<Weak<Instant>>>,
    last_batch: Mutex<Option<Instant>>,
    /// A moving average of how long permits are held.
    average_hold: Mutex<Duration>,
}

/// A large write's use of the link. Dropping it lets the next write go.
pub struct LinkPermit<'a> {
    permits: &'a LinkPermits,
    began: Arc<Instant>,
}

/// Whether such a write needs a permit now.
pub fn needs_permit(bytes: usize, origin: Origin, congestion: &Congestion) -> bool {
    bytes >= MIN_LARGE_BYTES && origin == Origin::Client && congestion.is_link_full() && !catena_types::trial::on("noperm")
}

impl LinkPermits {
    pub fn new(max_at_once: usize) -> Self {
        let average_hold = Mutex::new(2 * QUICK_TRANSFER);
        Self { max_at_once, current: FairMutex::default(), last_batch: Mutex::default(), average_hold }
    }

    /// Waits for a permit, but only while it `is_needed`.
    pub fn take(&self, is_needed: impl Fn() -> bool) -> Option<LinkPermit<'_>> {
        let arrived = is_needed().then(Instant::now)?;
        let mut current = self.current.lock();
        while !self.has_room(&mut current) {
            if !is_needed() || arrived.elapsed() >= MAX_WAIT {
                return None;
            }
            std::thread::sleep(CHECK_INTERVAL);
        }
        let began = Arc::new(Instant::now());
        current.push(Arc::downgrade(&began));
        Some(LinkPermit { permits: self, began })
    }

    /// Records that a batch of appends is passing through this server.
    pub fn record_batch(&self) {
        *self.last_batch.lock() = Some(Instant::now());
    }

    /// For a write that must not wait. It counts as a permit's holder until the result is dropped.
    pub fn try_join(&self) -> Option<Arc<Instant>> {
        let (mut current, began) = (self.current.try_lock()?, Arc::new(Instant::now()));
        self.has_room(&mut current).then_some(began).inspect(|began| current.push(Arc::downgrade(began)))
    }

    fn has_room(&self, current: &mut Vec<Weak<Instant>>) -> bool {
        current.retain(|began| began.upgrade().is_some_and(|began| began.elapsed() < MAX_PERMIT_TIME));
        let carries_appends = self.last_batch.lock().is_some_and(|at| at.elapsed() < BATCH_REMEMBERED_FOR);
        let max_writes = if carries_appends { 1 } else { catena_types::trial::value("permits").map_or(self.max_at_once, |it| it as usize) };
        current.len() < max_writes || *self.average_hold.lock() < QUICK_TRANSFER
    }
}

impl Drop for LinkPermit<'_> {
    fn drop(&mut self) {
        let mut average_hold = self.permits.average_hold.lock();
        *average_hold = (*average_hold * 3 + self.began.elapsed().min(MAX_PERMIT_TIME)) / 4;
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn only_a_large_client_write_on_a_full_link_needs_a_permit() {
        let congestion = Congestion::new(4);
        assert!(!needs_permit(4 << 20, Origin::Client, &congestion));
        congestion.record_heartbeat(Duration::from_millis(400));
        let writes = [(4 << 20, Origin::Client), (4 << 20, Origin::Meta), (4096, Origin::Client)];
        assert_eq!(
            writes.map(|(bytes, origin)| needs_permit(bytes, origin, &congestion)),
            [true, false, false]
        );
    }

    #[test]
    fn a_write_waits_for_another_unless_that_has_stalled_or_transfers_are_quick() {
        let permits = LinkPermits::new(4);
        // The permit is needed only at the first check, so `take` returns `None` if it would have to wait.
        let try_take = || {
            let is_needed = Cell::new(true);
            permits.take(|| is_needed.replace(false))
        };
        permits.record_batch();
        let stalled = try_take().unwrap();
        assert!(try_take().is_none() && permits.try_join().is_none());
        let _next = permits.take(|| true).unwrap();
        assert!(stalled.began.elapsed() >= MAX_PERMIT_TIME);
        *permits.average_hold.lock() = QUICK_TRANSFER / 2;
        assert!(try_take().is_some());
    }
}
