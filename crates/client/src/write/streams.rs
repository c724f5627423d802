//! Finds the sequential writers of a shared file. Only they gain from a [range lease](super::ranges).

use std::collections::VecDeque;
use std::ops::Range;

/// More than a host has writers of one file.
const STREAMS_MAX: usize = 128;

/// The byte ranges that this host has lately written without a break, the most recent last.
#[derive(Default)]
pub(crate) struct Streams(VecDeque<Range<u64>>);

impl Streams {
    /// Notes a write. Returns how many bytes were written in sequence just before it.
    pub(super) fn extend(&mut self, write: &Range<u64>) -> u64 {
        let continued = self.0.iter().rposition(|stream| stream.end == write.start);
        let start = continued.and_then(|position| self.0.remove(position)).map_or(write.start, |it| it.start);
        if self.0.len() == STREAMS_MAX {
            self.0.pop_front();
        }
        self.0.push_back(start..write.end);
        write.start - start
    }
}
