//! What a chain learns of a chunk's file with each patch, and what it records of the patches that destroy the file's bytes.
//!
//! A backup holds no file data. So a restore must find out which chunks no longer have the bytes that they had then.

use serde::{Deserialize, Serialize};

use crate::sabotage::Bug;
use crate::{CHUNK_BYTES, ChunkState, Epoch, Patch};

/// No epoch has this bit. See [`Era`](crate::Era).
const CUT_BIT: u64 = 1 << 63;

/// What a reader or a writer knows of the part of a file that lies in one chunk. The default claims nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FilePart {
    /// The file has at least this many published bytes there.
    pub length: u32,
    /// The file has no gaps, so a chunk that is shorter than `length` has lost bytes.
    pub is_dense: bool,
    /// The write lies past the end of the file, although later records may have reached the chunk first.
    pub is_append: bool,
}

impl FilePart {
    /// The part of a file of this size in the chunk with this index.
    pub fn of(size: u64, index: u64, is_dense: bool) -> Self {
        let length = size.saturating_sub(index.saturating_mul(CHUNK_BYTES.into())).min(CHUNK_BYTES.into());
        Self { length: length as u32, is_dense, is_append: false }
    }

    /// For an append to a file that is dense up to `dense_size`.
    pub fn before_append(dense_size: u64, index: u64) -> Self {
        Self { is_append: true, ..Self::of(dense_size, index, dense_size > 0) }
    }

    /// Whether a chunk of `stored` bytes has lost some of those below `end`.
    pub fn lacks_bytes(self, stored: u32, end: u32) -> bool {
        self.is_dense && stored < self.length.min(end) && !Bug::ShortChunkPadded.is_on()
    }
}

/// How a chunk last lost bytes that it had, and in which epoch. Appends do not count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InPlaceChange {
    /// It has only been shortened. The bytes that are left are as they were first written.
    Cut(Epoch),
    /// Any of its bytes may have had another value.
    Overwritten(Epoch),
}

impl ChunkState {
    /// For a chunk that holds data. Such a chunk has no other use for `fence`, which older releases carry along.
    pub fn in_place_change(&self) -> Option<InPlaceChange> {
        match self.fence.0 {
            0 => None,
            bits if bits & CUT_BIT != 0 => Some(InPlaceChange::Cut(Epoch(bits & !CUT_BIT))),
            bits => Some(InPlaceChange::Overwritten(Epoch(bits))),
        }
    }

    /// Call it on the version that the patch applies to.
    pub fn record_in_place_change(&mut self, patch: Patch, part: FilePart, epoch: Epoch) {
        let (kept, latest) =
            (patch.keep.min(self.length), epoch.0.min(!CUT_BIT).max(self.fence.0 & !CUT_BIT));
        let overwrites = patch.length > 0 && patch.offset < kept.max(part.length) && !part.is_append;
        let was_overwritten = matches!(self.in_place_change(), Some(InPlaceChange::Overwritten(_)));
        // A sparse file can be cut within the zeros that lie past its chunk's end.
        let cuts = kept < self.length || !part.is_dense && (1..CHUNK_BYTES).contains(&patch.keep);
        if overwrites || cuts {
            self.fence.0 = if overwrites || was_overwritten { latest } else { latest | CUT_BIT };
        }
        // The new bytes take the place of those that were cut, so the epoch stays that of the cut.
        if patch.length_after(self.length) > kept && !Bug::RegrowthUnrecorded.is_on() {
            self.fence.0 &= !CUT_BIT;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::InPlaceChange::{Cut, Overwritten};
    use super::*;

    #[test]
    fn a_chunk_records_the_last_epoch_that_destroyed_some_of_its_bytes() {
        let (write, cut) = (Patch::overwrite, |keep| Patch { keep, ..Patch::EMPTY });
        let (unknown, sparse) = (FilePart::default(), FilePart::of(500, 0, false));
        let dense = FilePart::of(20, 0, true);
        let cases: [(&[_], _); 10] = [
            (&[(write(100, 5), unknown), (write(200, 5), unknown), (write(0, 0), unknown)], None),
            (&[(write(200, 5), unknown), (write(100, 100), FilePart::before_append(100, 0))], None),
            (&[(write(99, 5), unknown), (write(104, 5), unknown)], Some(Overwritten(Epoch(1)))),
            (&[(write(100, 5), sparse)], Some(Overwritten(Epoch(1)))),
            (&[(cut(50), unknown), (cut(20), unknown), (cut(20), dense)], Some(Cut(Epoch(2)))),
            (&[(cut(100), dense), (write(100, 5), dense)], None),
            (&[(cut(100), unknown), (write(100, 5), unknown)], Some(Overwritten(Epoch(1)))),
            (&[(cut(50), unknown), (write(50, 1), unknown)], Some(Overwritten(Epoch(1)))),
            (&[(write(0, 1), unknown), (cut(50), unknown)], Some(Overwritten(Epoch(2)))),
            (&[(Patch::replace(100), unknown)], Some(Overwritten(Epoch(1)))),
        ];
        for (patches, expected) in cases {
            let mut state = ChunkState { length: 100, ..ChunkState::default() };
            for (&(patch, part), epoch) in patches.iter().zip(1..) {
                state.record_in_place_change(patch, part, Epoch(epoch));
                state.length = patch.length_after(state.length);
            }
            assert_eq!(state.in_place_change(), expected, "{patches:?}");
        }
    }
}
