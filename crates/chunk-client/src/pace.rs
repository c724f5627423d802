//! How many chunks this host may have on a saturated network.
//!
//! TCP shares a link equally among connections, so a read or an append beside 32 chunks gets a thirty-third of it. A few
//! chunks fill the link just as well. So a host sends only as many at once as arrive within [`TRANSFER_TIME`]. Every healthy
//! call is then quick, and one that crosses a poor link stands out early enough to go around it.
//!
//! There is no I/O here, and time is an argument. Nothing here affects correctness, only when requests are sent.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A smaller write mostly measures round trips.
pub const MIN_MEASURED_BYTES: usize = (128 << 10) + 1;
const TRANSFER_TIME: Duration = Duration::from_millis(500);
/// Two chunks are always allowed, so that one moves while the other is synced, unless a transfer takes longer than this.
const LONG_TRANSFER: Duration = Duration::from_millis(1500);
/// The median of so many is not moved by the writes that cross one poor link.
const SAMPLES: usize = 5;
/// A network that was fast for the last checkpoint may be saturated by the next.
const REMEMBERED_FOR: Duration = Duration::from_secs(5);

/// This host's large writes in progress, and the limit that each of the latest suggests.
#[derive(Default)]
pub struct Pace {
    writes: usize,
    limits: VecDeque<usize>,
    idle_since: Option<Instant>,
}

impl Pace {
    /// Returns how many writes are now in progress.
    pub fn begin_write(&mut self, now: Instant) -> usize {
        if self.is_outdated(now) {
            self.limits.clear();
        }
        (self.writes, self.idle_since) = (self.writes + 1, None);
        self.writes
    }

    pub fn end_write(&mut self, now: Instant) {
        self.writes -= 1;
        self.idle_since = (self.writes == 0).then_some(now);
    }

    /// A write that began as one of `writes` has crossed a link. The root damps the response, because other hosts respond too.
    pub fn record_transfer(&mut self, writes: usize, took: Duration) {
        let headroom = TRANSFER_TIME.div_duration_f64(took.max(Duration::from_micros(100)));
        let factor = headroom.sqrt().max(headroom / 4.0);
        self.limits.truncate(SAMPLES - 1);
        let limit = ((writes + self.writes) as f64 / 2.0 * factor).round() as usize;
        self.limits.push_front(limit.max(if took > LONG_TRANSFER { 1 } else { 2 }));
    }

    pub fn writes_in_progress(&self) -> usize {
        self.writes
    }

    /// `None` if no write has lately measured the network.
    pub fn limit(&self, now: Instant) -> Option<usize> {
        let mut limits = Vec::from_iter(self.limits.iter().copied().filter(|_| !self.is_outdated(now)));
        limits.sort_unstable();
        limits.get(limits.len() / 2).copied()
    }

    fn is_outdated(&self, now: Instant) -> bool {
        self.idle_since.is_some_and(|since| now - since >= REMEMBERED_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The limit after many writes that share a link, on which one alone takes `alone`. Every third takes `poor` times as long.
    fn settled(alone: Duration, poor: u32) -> (Pace, usize) {
        let (mut pace, now) = (Pace::default(), Instant::now());
        for write in 0..100 {
            let limit = pace.limit(now).unwrap_or(4).min(1000);
            while pace.writes < limit {
                pace.begin_write(now);
            }
            let writes = pace.writes;
            pace.record_transfer(writes, alone * writes as u32 * if write % 3 == 2 { poor } else { 1 });
            pace.end_write(now);
        }
        let limit = pace.limit(now).unwrap();
        (pace, limit)
    }

    #[test]
    fn a_host_sends_as_many_chunks_as_arrive_in_time_whether_or_not_one_link_is_poor() {
        for (alone_ms, expected) in
            [(3000, 1..=1), (400, 2..=2), (100, 4..=6), (10, 40..=60), (1, 400..=1000)]
        {
            for poor in [1, 20] {
                let (_, limit) = settled(Duration::from_millis(alone_ms), poor);
                assert!(expected.contains(&limit), "{limit} at {alone_ms} ms");
            }
        }
    }

    #[test]
    fn the_limit_is_forgotten_only_after_a_pause_in_the_writes() {
        let (mut pace, _) = settled(Duration::from_secs(30), 1);
        pace.begin_write(Instant::now());
        let later = Instant::now() + 10 * REMEMBERED_FOR;
        assert_eq!(pace.limit(later), Some(1));
        (0..pace.writes).for_each(|_| pace.end_write(later));
        pace.begin_write(later + REMEMBERED_FOR);
        assert_eq!(pace.limit(later + REMEMBERED_FOR), None);
    }
}
