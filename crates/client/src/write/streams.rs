//! Finds the sequential writers of a shared file. Only they gain from a [range lease](super::ranges).

use std::collections::VecDeque;
use std::ops::Range;

use crate::piece::CHUNK;

/// More than a host has writers of one file.
const MAX_STREAMS: usize = 128;

/// The sequences that this host has lately written, the most recent last.
#[derive(Default)]
pub(crate) struct Streams(VecDeque<Stream>);

struct Stream {
    bytes: Range<u64>,
    /// Each time this host wrote to the stream's last chunk it was a hole, so no other host had written there.
    was_in_hole: bool,
}

impl Streams {
    /// Records a write, and returns how far its stream had come before it. A write continues a stream if it begins
    /// where that ended, or if it goes from one hole on to the next, as the writer of a sparse slice does.
    pub(super) fn extend(&mut self, write: &Range<u64>, is_in_hole: bool) -> u64 {
        for stream in self.0.iter_mut().filter(|it| it.bytes.end.div_ceil(CHUNK) == write.start / CHUNK + 1) {
            stream.was_in_hole &= is_in_hole;
        }
        let is_continued = |stream: &Stream| {
            let is_next_chunk = write.start / CHUNK == stream.bytes.end.div_ceil(CHUNK);
            stream.bytes.end == write.start || is_next_chunk && is_in_hole && stream.was_in_hole
        };
        let continued = self.0.iter().rposition(is_continued).and_then(|position| self.0.remove(position));
        let start = continued.map_or(write.start, |stream| stream.bytes.start);
        if self.0.len() == MAX_STREAMS {
            self.0.pop_front();
        }
        self.0.push_back(Stream { bytes: start..write.end, was_in_hole: is_in_hole });
        write.start - start
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_skips_bytes_only_from_hole_to_hole() {
        let mut streams = Streams::default();
        let mut write = |offset: u64, is_in_hole| streams.extend(&(offset..offset + 10), is_in_hole);
        assert_eq!([write(0, true), write(9 * CHUNK, true), write(CHUNK, true)], [0, 0, CHUNK]);
        assert_eq!([write(CHUNK + 10, false), write(2 * CHUNK, true)], [CHUNK + 10, 0]);
        assert_eq!(write(10 * CHUNK, false), 0, "hosts that take turns in each chunk find it bound");
    }
}
