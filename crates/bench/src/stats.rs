//! Counts, latencies and a timeline of one kind of operation, kept by each thread and added up afterwards.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::config::GIB;
use crate::progress::Progress;

/// The operations that finished in some span of time.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Totals {
    pub operations: u64,
    pub bytes: u64,
    pub longest: Duration,
}

impl Totals {
    fn add(&mut self, other: Self) {
        self.operations += other.operations;
        self.bytes += other.bytes;
        self.longest = self.longest.max(other.longest);
    }
}

/// The throughput and the latency distribution of one kind of operation.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Stats {
    pub elapsed: Duration,
    /// What finished in each second.
    pub timeline: Vec<Totals>,
    /// How many latencies were just under each number of nanoseconds, to within 1%.
    waits: BTreeMap<u64, u64>,
}

impl Stats {
    pub fn sum(all_stats: impl IntoIterator<Item = Self>) -> Self {
        all_stats.into_iter().fold(Self::default(), Self::merge)
    }

    /// Adds what happened at the same time.
    pub fn merge(mut self, other: Self) -> Self {
        self.elapsed = self.elapsed.max(other.elapsed);
        self.add(0, other);
        self
    }

    /// Adds what happened afterwards.
    pub fn extend(&mut self, later: Self) {
        let first_second = self.elapsed.as_secs() as usize;
        self.elapsed += later.elapsed;
        self.add(first_second, later);
    }

    fn add(&mut self, first_second: usize, other: Self) {
        for (second, totals) in (first_second..).zip(other.timeline) {
            self.second(second).add(totals);
        }
        for (wait, count) in other.waits {
            *self.waits.entry(wait).or_default() += count;
        }
    }

    fn second(&mut self, second: usize) -> &mut Totals {
        self.timeline.resize(self.timeline.len().max(second + 1), Totals::default());
        &mut self.timeline[second]
    }

    pub fn totals(&self) -> Totals {
        let mut all = Totals::default();
        self.timeline.iter().for_each(|&second| all.add(second));
        all
    }

    pub fn gibps(&self) -> f64 {
        gibps(self.totals().bytes, self.elapsed)
    }

    pub fn per_second(&self) -> f64 {
        self.totals().operations as f64 / self.elapsed.as_secs_f64().max(f64::MIN_POSITIVE)
    }

    /// The sum of all the latencies, to within 1%.
    pub fn waited(&self) -> Duration {
        Duration::from_nanos(self.waits.iter().map(|(wait, count)| wait * count).sum())
    }

    /// The latency that `percent` of operations did not exceed.
    pub fn percentile(&self, percent: f64) -> Duration {
        let totals = self.totals();
        let wanted = (totals.operations as f64 * percent / 100.0).ceil() as u64;
        let mut seen = 0;
        let bucket = self.waits.iter().find(|&(_, count)| {
            seen += count;
            seen >= wanted
        });
        bucket.map_or(Duration::ZERO, |(&wait, _)| Duration::from_nanos(wait).min(totals.longest))
    }
}

pub fn gibps(bytes: u64, elapsed: Duration) -> f64 {
    bytes as f64 / GIB as f64 / elapsed.as_secs_f64().max(f64::MIN_POSITIVE)
}

/// Records one thread's operations, and yields their [`Stats`] at the end.
pub struct Meter<'job> {
    pub start: Instant,
    stats: Stats,
    waits: Histogram<u64>,
    progress: &'job Progress,
}

impl<'job> Meter<'job> {
    pub fn new(start: Instant, progress: &'job Progress) -> Self {
        let waits = Histogram::new(2).expect("two digits are within the supported precision");
        Self { start, stats: Stats::default(), waits, progress }
    }

    pub fn time<T>(&mut self, bytes: usize, operation: impl FnOnce() -> Result<T>) -> Result<T> {
        let began = Instant::now();
        let result = operation()?;
        let now = Instant::now();
        self.record(now - self.start, now - began, bytes)?;
        Ok(result)
    }

    /// Records an operation that ended `at` this time into the run.
    pub fn record(&mut self, at: Duration, wait: Duration, bytes: usize) -> Result<()> {
        let operation = Totals { operations: 1, bytes: bytes as u64, longest: wait };
        self.stats.second(at.as_secs() as usize).add(operation);
        self.progress.moved(bytes);
        Ok(self.waits.record(wait.as_nanos() as u64)?)
    }

    pub fn finish(self) -> Stats {
        let buckets = self.waits.iter_recorded();
        let waits = buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect();
        Stats { elapsed: self.start.elapsed(), waits, ..self.stats }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_span_all_threads() {
        let progress = Progress::new(None);
        let stats = Stats::sum([1..=500, 501..=1000].map(|waits_ms| {
            let mut meter = Meter::new(Instant::now(), &progress);
            for wait in waits_ms.map(Duration::from_millis) {
                meter.record(wait * 2, wait, 10).unwrap();
            }
            meter.finish()
        }));
        for (percent, expected_ms) in [(50.0, 500), (99.0, 990), (100.0, 1000)] {
            let found_ms = stats.percentile(percent).as_millis();
            assert!((expected_ms..=expected_ms * 101 / 100).contains(&found_ms), "p{percent}: {found_ms}");
        }
        assert_eq!(stats.timeline.iter().map(|second| second.bytes).collect::<Vec<_>>(), [4990, 5000, 10]);
    }
}
