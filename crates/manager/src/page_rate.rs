//! Limits the rate at which pages of the chain table leave.
//!
//! A dead rack changes a quarter of all chains, and every client fetches them. Sent at once, they would fill the link
//! that carries the leases. No I/O waits for these pages, because a stuck call asks for its own chain.
//!
//! A request that would wait too long is refused at once. Otherwise its caller would give up and ask again, and the
//! whole rate would go to pages that nobody awaits.

use std::time::Duration;

use catena_types::Moment;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

const MIN_BYTES_PER_SECOND: f64 = 400e6;
/// A cluster of 24,000 drives needs 10 Gbit/s to start its clients within a minute.
const BYTES_PER_SECOND_PER_CHAIN: f64 = 5e3;
const BURST: Duration = Duration::from_millis(10);
/// Below half of the time for which a client awaits a page.
const MAX_WAIT: Duration = Duration::from_secs(5);
const PAGES_BETWEEN_OTHER_REQUESTS: usize = 32;
/// A page up to this size costs less to send than to queue.
pub const SMALL_PAGE_BYTES: usize = 1024;

pub struct PageRate {
    /// When the pages that have been admitted will all have left.
    sent_at: Mutex<Moment>,
    turns: Semaphore,
}

impl Default for PageRate {
    fn default() -> Self {
        Self { sent_at: Mutex::default(), turns: Semaphore::new(PAGES_BETWEEN_OTHER_REQUESTS) }
    }
}

impl PageRate {
    /// Waits until a page may be sent. Returns `None` if it is refused.
    pub async fn turn(&self, bytes: usize, chain_count: u32) -> Option<()> {
        sleep(self.admit(bytes, chain_count, Moment::now())?).await;
        // The processors may be slower than the link. The pages must then wait here, and not ahead of the check-ins.
        let _turn = timeout(MAX_WAIT, self.turns.acquire()).await.ok()?;
        tokio::task::yield_now().await;
        Some(())
    }

    /// How long a page must wait for the link, or `None` if that is too long.
    fn admit(&self, bytes: usize, chain_count: u32, now: Moment) -> Option<Duration> {
        let rate = MIN_BYTES_PER_SECOND.max(BYTES_PER_SECOND_PER_CHAIN * f64::from(chain_count));
        let mut sent_at = self.sent_at.lock();
        let turn = now.max(*sent_at);
        (turn - now <= MAX_WAIT).then(|| {
            *sent_at = turn + Duration::from_secs_f64(bytes as f64 / rate);
            (turn - now).saturating_sub(BURST)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_is_served_at_the_rate_and_those_who_would_wait_too_long_cost_nothing() {
        let (rate, at) = (PageRate::default(), |seconds| Moment(Duration::from_secs(seconds)));
        let waits = Vec::from_iter((0..10_000).filter_map(|_| rate.admit(4_000_000, 30_720, at(1))));
        assert_eq!((waits.len(), waits[1], waits[500]), (501, Duration::ZERO, MAX_WAIT - BURST));
        assert_eq!(rate.admit(4_000_000, 30_720, at(6)), Some(Duration::ZERO));
    }
}
