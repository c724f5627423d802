//! Latency histograms. Recording is two atomic additions.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// Each bound is a series on thousands of nodes, so they are few. Three seconds is the longest stall that a
/// failover may cost, and ten is a client's lease.
pub const BOUNDS_US: [u64; 12] =
    [100, 300, 1_000, 3_000, 10_000, 30_000, 100_000, 300_000, 1_000_000, 3_000_000, 10_000_000, 30_000_000];

/// Counts durations in fixed buckets from 100 µs to 30 s. Any thread may record, without a lock.
#[derive(Default)]
pub struct Histogram {
    /// The last is for what exceeds every bound.
    counts: [AtomicU64; BOUNDS_US.len() + 1],
    total_us: AtomicU64,
}

/// Records the time from its creation until it is dropped.
pub struct Timer<'a> {
    histogram: &'a Histogram,
    began: Instant,
}

impl Histogram {
    pub fn record(&self, took: Duration) {
        let elapsed_us = took.as_micros() as u64;
        self.counts[BOUNDS_US.partition_point(|&bound| bound < elapsed_us)].fetch_add(1, Relaxed);
        self.total_us.fetch_add(elapsed_us, Relaxed);
    }

    /// The number of durations that have been recorded.
    pub fn count(&self) -> u64 {
        self.counts.iter().map(|count| count.load(Relaxed)).sum()
    }

    pub fn time(&self) -> Timer<'_> {
        Timer { histogram: self, began: Instant::now() }
    }

    /// How many took no longer than each bound, and then how many there were in all.
    pub(crate) fn cumulative(&self) -> [u64; BOUNDS_US.len() + 1] {
        let mut sum = 0;
        self.counts.each_ref().map(|count| {
            sum += count.load(Relaxed);
            sum
        })
    }

    pub(crate) fn total(&self) -> Duration {
        Duration::from_micros(self.total_us.load(Relaxed))
    }
}

impl Drop for Timer<'_> {
    fn drop(&mut self) {
        self.histogram.record(self.began.elapsed());
    }
}
