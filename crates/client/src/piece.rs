//! Splits a range of a file at the boundaries of its chunks.

use std::ops::Range;

use catena_types::{CHUNK_BYTES, Layout};

pub(crate) const CHUNK: u64 = CHUNK_BYTES as u64;

/// The part of a range that lies in one chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Piece {
    pub index: u64,
    pub offset: u32,
    pub length: u32,
}

impl Piece {
    pub fn in_chunk(self) -> Range<u32> {
        self.offset..self.offset + self.length
    }

    pub fn start(self) -> u64 {
        self.index * CHUNK + u64::from(self.offset)
    }

    /// The piece's position in a buffer that holds the file from offset `origin` on.
    pub fn in_buffer(self, origin: u64) -> Range<usize> {
        let start = (self.start() - origin) as usize;
        start..start + self.length as usize
    }
}

pub(crate) fn indexes(range: &Range<u64>) -> Range<u64> {
    if range.is_empty() { 0..0 } else { range.start / CHUNK..range.end.div_ceil(CHUNK) }
}

/// The part of `range` that lies in the chunk `index`, which it must touch.
pub(crate) fn piece_of(range: &Range<u64>, index: u64) -> Piece {
    let (start, end) = (range.start.max(index * CHUNK), range.end.min((index + 1) * CHUNK));
    Piece { index, offset: (start % CHUNK) as u32, length: (end - start) as u32 }
}

pub(crate) fn pieces(range: Range<u64>) -> impl Iterator<Item = Piece> {
    indexes(&range).map(move |index| piece_of(&range, index))
}

pub(crate) fn touches_hole(layout: &Layout, range: &Range<u64>) -> bool {
    indexes(range).any(|index| layout.place(index).is_none())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_end_at_chunk_boundaries() {
        let split: Vec<_> =
            pieces(CHUNK - 1..2 * CHUNK + 5).map(|piece| (piece.index, piece.in_chunk())).collect();
        assert_eq!(split, [(0, CHUNK_BYTES - 1..CHUNK_BYTES), (1, 0..CHUNK_BYTES), (2, 0..5)]);
        assert_eq!(pieces(5..5).count(), 0);
    }
}
