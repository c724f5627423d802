//! Fetches ahead of a reader that has proved to be sequential.
//!
//! Only cached files are read ahead. Their bytes cannot change while the lease lasts, so a segment is
//! good exactly as long as the lease under which it was fetched. A stream never has more on order than it
//! has already consumed, so a reader that stops wastes at most what it used, and random readers cost nothing.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use catena_types::{Buffer, Moment};
use parking_lot::{Condvar, Mutex};

use crate::budget::{Budget, Credit};
use crate::{Result, interrupt};

const SMALLEST_SEGMENT_BYTES: u64 = 128 << 10;
const LARGEST_SEGMENT_BYTES: u64 = 2 << 20;
const MOST_AHEAD_BYTES: u64 = 16 << 20;
const SMALL_READ_BYTES: u64 = 512 << 10;
/// A kernel may cut one large random read into consecutive requests. A run this long is not such a read.
const LARGE_READS_PROOF_BYTES: u64 = 24 << 20;
const SMALL_READS_PROOF: u32 = 3;
const IDLE_LIMIT: Duration = Duration::from_secs(2);

pub(crate) struct Segment {
    pub range: Range<u64>,
    outcome: Mutex<Option<Result<Arc<Buffer>>>>,
    done: Condvar,
    _credit: Credit,
}

impl Segment {
    pub fn fill(&self, fetch: impl FnOnce(&mut [u8]) -> Result<()>) {
        let mut buffer = Buffer::new((self.range.end - self.range.start) as usize);
        let outcome = fetch(&mut buffer).map(|()| Arc::new(buffer));
        *self.outcome.lock() = Some(outcome);
        self.done.notify_all();
    }

    /// Copies what it holds of `into`, which stands for the file from `offset` on.
    pub fn copy_out(&self, offset: u64, into: &mut [u8]) -> Result<()> {
        let mut outcome = self.outcome.lock();
        let buffer = loop {
            match &*outcome {
                Some(outcome) => break outcome.clone()?,
                None => interrupt::wait(&self.done, &mut outcome)?,
            }
        };
        drop(outcome);
        let start = self.range.start.max(offset);
        let length = (self.range.end.min(offset + into.len() as u64) - start) as usize;
        into[(start - offset) as usize..][..length]
            .copy_from_slice(&buffer[(start - self.range.start) as usize..][..length]);
        Ok(())
    }
}

#[derive(Default)]
pub(crate) struct Plan {
    /// Segments that together hold the whole read. If there are none, the reader fetches for itself.
    pub sources: Vec<Arc<Segment>>,
    /// Segments that the caller must have filled in the background.
    pub orders: Vec<Arc<Segment>>,
}

/// The recent reads through one handle.
#[derive(Default)]
pub(crate) struct Stream {
    lease: u64,
    /// What has been read without a gap, and in how many calls.
    run: Range<u64>,
    reads: u32,
    /// Consecutive.
    segments: VecDeque<Arc<Segment>>,
    last_read: Moment,
}

impl Stream {
    /// Notes a read of a file of `size` bytes under the lease with the given serial number.
    pub fn plan(&mut self, lease: u64, read: Range<u64>, size: u64, budget: &Arc<Budget>) -> Plan {
        self.last_read = Moment::now();
        if lease != self.lease || !(read.start == self.run.end || self.holds(&read)) {
            self.segments.clear();
            (self.lease, self.run, self.reads) = (lease, read.start..read.start, 0);
        }
        self.run.end = self.run.end.max(read.end);
        self.reads = self.reads.saturating_add(1);

        let mut plan = Plan::default();
        if self.holds(&read) {
            let overlaps =
                |segment: &&Arc<Segment>| segment.range.start < read.end && read.start < segment.range.end;
            plan.sources = self.segments.iter().filter(overlaps).cloned().collect();
        }
        while self.segments.front().is_some_and(|segment| segment.range.end <= read.start) {
            self.segments.pop_front();
        }
        if self.is_proven(read.end - read.start) {
            plan.orders = self.order(read.end - read.start, size, budget);
        }
        plan
    }

    /// Gives back the memory of a stream that has stopped. One that is waiting for slow servers has not.
    pub fn trim(&mut self, now: Moment) {
        if self.segments.iter().any(|segment| Arc::strong_count(segment) > 1) {
            self.last_read = now;
        }
        if now - self.last_read > IDLE_LIMIT {
            self.segments.clear();
        }
    }

    fn holds(&self, read: &Range<u64>) -> bool {
        self.segments
            .front()
            .zip(self.segments.back())
            .is_some_and(|(first, last)| first.range.start <= read.start && read.end <= last.range.end)
    }

    fn is_proven(&self, read_bytes: u64) -> bool {
        (read_bytes <= SMALL_READ_BYTES && self.reads >= SMALL_READS_PROOF)
            || self.run.end - self.run.start >= LARGE_READS_PROOF_BYTES
    }

    fn order(&mut self, read_bytes: u64, size: u64, budget: &Arc<Budget>) -> Vec<Arc<Segment>> {
        let ahead = (self.run.end - self.run.start).min(MOST_AHEAD_BYTES.max(2 * read_bytes));
        let step = (ahead / 4).next_power_of_two().clamp(SMALLEST_SEGMENT_BYTES, LARGEST_SEGMENT_BYTES);
        if self.segments.back().is_some_and(|last| last.range.end < self.run.end) {
            self.segments.clear();
        }
        let mut start = self.segments.back().map_or(self.run.end, |last| last.range.end);
        let mut orders = Vec::new();
        while start < size.min(self.run.end + ahead) {
            // Aligned, so that no segment spans two chunks.
            let end = size.min((start / step + 1) * step);
            let Some(credit) = budget.try_take((end - start).next_power_of_two() as usize) else { break };
            let (outcome, done) = Default::default();
            orders.push(Arc::new(Segment { range: start..end, outcome, done, _credit: credit }));
            start = end;
        }
        self.segments.extend(orders.iter().cloned());
        orders
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZE: u64 = 100_000_123;

    fn byte_at(offset: u64) -> u8 {
        (offset % 251) as u8
    }

    #[test]
    fn a_sequential_reader_is_served_right_bytes_from_segments() {
        let (mut stream, budget) = (Stream::default(), Budget::new(64 << 20));
        let mut misses = 0;
        for offset in (0..5_000_000).step_by(100_000) {
            let plan = stream.plan(1, offset..offset + 100_000, SIZE, &budget);
            for order in plan.orders {
                order.fill(|into| {
                    into.iter_mut().zip(order.range.clone()).for_each(|(byte, at)| *byte = byte_at(at));
                    Ok(())
                });
            }
            if plan.sources.is_empty() {
                misses += 1;
                continue;
            }
            let mut into = vec![0; 100_000];
            plan.sources.iter().for_each(|source| source.copy_out(offset, &mut into).unwrap());
            assert!(into.iter().zip(offset..).all(|(&byte, at)| byte == byte_at(at)));
        }
        assert_eq!(misses, SMALL_READS_PROOF);
    }

    #[test]
    fn a_large_read_that_the_kernel_cut_up_orders_nothing() {
        let (mut stream, budget) = (Stream::default(), Budget::new(64 << 20));
        for offset in (0..16 << 20).step_by(1 << 20) {
            assert!(stream.plan(1, offset..offset + (1 << 20), SIZE, &budget).orders.is_empty());
        }
    }

    #[test]
    fn what_is_slow_to_arrive_is_kept_for_its_reader() {
        let (mut stream, budget) = (Stream::default(), Budget::new(64 << 20));
        let plans: Vec<_> = (0..10).map(|offset| stream.plan(1, offset..offset + 1, SIZE, &budget)).collect();
        let late = Moment::now() + 2 * IDLE_LIMIT;
        stream.trim(late);
        drop(plans);
        stream.trim(late + IDLE_LIMIT);
        assert!(stream.holds(&(10..11)));
        stream.trim(late + 2 * IDLE_LIMIT);
        assert!(!stream.holds(&(10..11)));
    }

    #[test]
    fn nothing_fetched_under_an_earlier_lease_is_used() {
        let (mut stream, budget) = (Stream::default(), Budget::new(64 << 20));
        for offset in 0..10 {
            stream.plan(1, offset..offset + 1, SIZE, &budget);
        }
        assert!(!stream.plan(1, 10..11, SIZE, &budget).sources.is_empty());
        assert!(stream.plan(2, 11..12, SIZE, &budget).sources.is_empty());
    }
}
