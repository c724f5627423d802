//! The bytes written to one chunk and not yet sent.
//!
//! Writes that touch or overlap merge into one run, and a run is always sent as one patch. So all of a call's bytes in
//! this chunk that have not been overwritten arrive together, and a chain never shows half of a call.

use std::ops::Range;

use bytes::Bytes;
use catena_types::{Buffer, CHUNK_BYTES, Lendable};

use crate::budget::Credit;

const MIN_WINDOW_BYTES: u32 = 16 << 10;
/// Growing by this factor costs at most a third of a chunk in extra copying.
const GROWTH: u32 = 4;

/// Memory for an aligned window of the chunk, which grows to cover every write.
pub(crate) struct Dirty {
    start: u32,
    window: Buffer,
    /// Sorted, and neither overlapping nor touching. Never empty.
    runs: Vec<Range<u32>>,
    /// It began as [`Dirty::zeros`].
    is_padded: bool,
    credit: Credit,
}

impl Dirty {
    /// Takes at most a chunk's worth from `credit`, as does [`Dirty::write`]. A writer that is `streaming`
    /// is expected to fill the chunk, and gets room for all of it at once.
    pub fn new(offset: u32, bytes: &[u8], streaming: bool, credit: &mut Credit) -> Self {
        let min_bytes = if streaming { CHUNK_BYTES } else { MIN_WINDOW_BYTES };
        let mut dirty = Self::covering(span(offset, bytes.len()), min_bytes, credit);
        dirty.store(offset, bytes);
        dirty
    }

    /// Zeros for the first `length` bytes of a hole. Writes within them take no more credit.
    pub fn zeros(length: u32, credit: &mut Credit) -> Self {
        let mut dirty = Self::covering(0..length, MIN_WINDOW_BYTES, credit);
        dirty.window[..length as usize].fill(0);
        dirty.runs.push(0..length);
        Self { is_padded: true, ..dirty }
    }

    /// Whether a sequential writer whose last write ended at `end` has finished with the chunk.
    pub fn is_finished(&self, end: u32) -> bool {
        matches!(self.runs(), [run] if run.end == CHUNK_BYTES) && (!self.is_padded || end == CHUNK_BYTES)
    }

    pub fn memory_bytes(&self) -> usize {
        self.window.len()
    }

    fn covering(range: Range<u32>, min_bytes: u32, credit: &mut Credit) -> Self {
        let mut size = min_bytes;
        while range.start / size != (range.end - 1) / size {
            size *= GROWTH;
        }
        Self {
            start: range.start / size * size,
            window: Buffer::new(size as usize),
            runs: Vec::new(),
            is_padded: false,
            credit: credit.split_off(size as usize),
        }
    }

    pub fn write(&mut self, offset: u32, bytes: &[u8], credit: &mut Credit) {
        let (new, old) = (span(offset, bytes.len()), span(self.start, self.window.len()));
        if new.start < old.start || new.end > old.end {
            let both = new.start.min(old.start)..new.end.max(old.end);
            let mut grown = Self::covering(both, old.len() as u32, credit);
            for run in &self.runs {
                grown.store(run.start, &self.window[within(self.start, run)]);
            }
            *self = grown;
        }
        self.store(offset, bytes);
    }

    fn store(&mut self, offset: u32, bytes: &[u8]) {
        let mut merged = span(offset, bytes.len());
        self.window[within(self.start, &merged)].copy_from_slice(bytes);
        let first = self.runs.partition_point(|run| run.end < merged.start);
        let after = self.runs.partition_point(|run| run.start <= merged.end);
        if first < after {
            merged = merged.start.min(self.runs[first].start)..merged.end.max(self.runs[after - 1].end);
        }
        self.runs.splice(first..after, [merged]);
    }

    pub fn runs(&self) -> &[Range<u32>] {
        &self.runs
    }

    /// From the first written byte to the last.
    pub fn extent(&self) -> Range<u32> {
        self.view().extent()
    }

    pub fn view(&self) -> View<'_> {
        View { start: self.start, window: &self.window, runs: &self.runs }
    }

    /// Makes one run of all, for a chunk that is known to hold zeros between them.
    pub fn join_with_zeros(&mut self) {
        for pair in self.runs.windows(2) {
            self.window[within(self.start, &(pair[0].end..pair[1].start))].fill(0);
        }
        self.runs = vec![self.extent()];
    }

    pub fn into_outgoing(self) -> Outgoing {
        Outgoing {
            start: self.start,
            window: self.window.freeze_lendable(),
            runs: self.runs,
            _credit: Some(self.credit),
        }
    }
}

/// Dirty bytes on their way to a chain.
pub(crate) struct Outgoing {
    start: u32,
    window: Bytes,
    runs: Vec<Range<u32>>,
    _credit: Option<Credit>,
}

impl Outgoing {
    /// A whole chunk, whose bytes hold their own credit.
    pub fn whole(window: Bytes) -> Self {
        Self { start: 0, runs: vec![span(0, window.len())], window, _credit: None }
    }

    pub fn view(&self) -> View<'_> {
        View { start: self.start, window: &self.window, runs: &self.runs }
    }

    pub fn runs(&self) -> &[Range<u32>] {
        &self.runs
    }

    pub fn bytes(&self, run: &Range<u32>) -> Bytes {
        self.window.slice(within(self.start, run))
    }

    pub fn memory_bytes(&self) -> usize {
        self.window.len()
    }
}

/// What a reader needs of dirty bytes, outgoing or not.
#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    start: u32,
    window: &'a [u8],
    runs: &'a [Range<u32>],
}

impl View<'_> {
    /// From the first byte to the last.
    pub fn extent(self) -> Range<u32> {
        self.runs[0].start..self.runs[self.runs.len() - 1].end
    }

    pub fn covers(self, range: &Range<u32>) -> bool {
        let candidate = self.runs.get(self.runs.partition_point(|run| run.end < range.end));
        candidate.is_some_and(|run| run.start <= range.start)
    }

    /// Copies the written bytes over `into`, which stands for the chunk from `offset` on.
    pub fn overlay(self, offset: u32, into: &mut [u8]) {
        let wanted = span(offset, into.len());
        let first = self.runs.partition_point(|run| run.end <= wanted.start);
        for run in self.runs[first..].iter().take_while(|run| run.start < wanted.end) {
            let common = run.start.max(wanted.start)..run.end.min(wanted.end);
            into[within(offset, &common)].copy_from_slice(&self.window[within(self.start, &common)]);
        }
    }
}

pub(crate) fn span(offset: u32, length: usize) -> Range<u32> {
    offset..offset + length as u32
}

fn within(start: u32, range: &Range<u32>) -> Range<usize> {
    (range.start - start) as usize..(range.end - start) as usize
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::budget::Budget;

    const CHUNK: usize = CHUNK_BYTES as usize;

    fn writes() -> impl Strategy<Value = Vec<(u32, usize)>> {
        let offset = prop_oneof![0..40u32, 0..100_000u32, 0..CHUNK_BYTES];
        prop::collection::vec((offset, prop_oneof![1..10usize, 1..300_000usize]), 1..12)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn it_holds_the_last_bytes_written_and_each_call_within_one_run(writes in writes()) {
            let budget = Budget::new(2 * CHUNK);
            let mut expected = vec![0; CHUNK];
            let mut dirty: Option<Dirty> = None;
            let mut calls = Vec::new();
            for (&(offset, length), fill) in writes.iter().zip(1..) {
                let bytes = vec![fill; length.min(CHUNK - offset as usize)];
                expected[offset as usize..][..bytes.len()].copy_from_slice(&bytes);
                let mut credit = budget.try_take(CHUNK).unwrap();
                match &mut dirty {
                    Some(dirty) => dirty.write(offset, &bytes, &mut credit),
                    None => dirty = Some(Dirty::new(offset, &bytes, false, &mut credit)),
                }
                calls.push(span(offset, bytes.len()));
            }
            let mut dirty = dirty.unwrap();
            prop_assert!(calls.iter().all(|call| dirty.view().covers(call)));
            prop_assert!(dirty.runs().windows(2).all(|pair| pair[0].end < pair[1].start));
            let mut seen = vec![0; CHUNK];
            dirty.view().overlay(0, &mut seen);
            prop_assert!(seen == expected);

            dirty.join_with_zeros();
            let extent = dirty.extent();
            prop_assert!(dirty.into_outgoing().bytes(&extent) == expected[within(0, &extent)]);
            prop_assert!(budget.try_take(2 * CHUNK).is_some());
        }
    }
}
