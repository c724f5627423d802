//! Model chunks of a few bytes. Each write fills its cells with a tag of its own, so that any mix of writes
//! can be told from any other.

use std::fmt;
use std::ops::Range;

use catena_types::{Patch, Payload};

pub const CELLS: u32 = 3;
pub const CELL_BYTES: u32 = 2;

/// Bytes past the length are zero.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Content {
    length: u8,
    bytes: [u8; (CELLS * CELL_BYTES) as usize],
}

impl Content {
    pub fn patched(mut self, patch: Patch, bytes: &[u8]) -> Self {
        self.length = self.length.min(patch.keep.min(CELLS * CELL_BYTES) as u8);
        self.bytes[usize::from(self.length)..].fill(0);
        let end = patch.offset as usize + bytes.len();
        self.bytes[patch.offset as usize..end].copy_from_slice(bytes);
        self.length = self.length.max(end as u8);
        self
    }

    pub fn overwritten(self, payload: &Payload) -> Self {
        self.patched(Patch::overwrite(payload.offset(), payload.bytes().len() as u32), payload.bytes())
    }

    /// These ranges, end to end.
    pub fn payload(&self, ranges: Vec<Range<u32>>) -> Payload {
        Payload::checksummed(0, ranges.into_iter().flatten().map(|at| self.bytes()[at as usize]).collect())
    }

    fn bytes(&self) -> &[u8] {
        &self.bytes[..usize::from(self.length)]
    }
}

impl fmt::Debug for Content {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let stamps = self.bytes().chunks_exact(2).map(|cell| u16::from_be_bytes([cell[0], cell[1]]));
        write!(formatter, "{:?}", stamps.collect::<Vec<_>>())
    }
}

/// The bytes that go with `patch`.
pub fn stamped(patch: Patch, stamp: u16) -> Payload {
    let bytes = stamp.to_be_bytes().into_iter().cycle().take(patch.length as usize);
    Payload::checksummed(patch.offset, bytes.collect())
}
