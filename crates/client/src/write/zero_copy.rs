//! Whole new chunks are sent from the memory that their write arrived in, if the caller can spare it.
//!
//! Invariants:
//! - All of a zero-copy buffer's memory counts against the budget for as long as any chunk in it is being sent.
//! - Only new chunks are sent from such a buffer. A new chunk can be redirected from a stalled chain, so it never pins
//!   the whole buffer for long.

use std::ops::Range;

use bytes::Bytes;
use catena_types::CHUNK_BYTES;

use super::behind::WriteBehind;
use crate::budget::Credit;
use crate::inode::State;
use crate::piece::CHUNK;

/// Memory that holds a write's bytes, and that the client may keep.
pub struct ZeroCopyBuffer {
    pub bytes: Bytes,
    /// The size of the whole allocation, which is charged to the write budget while any part is kept.
    pub memory_bytes: usize,
}

/// The chunks of one write that need no copy.
pub(super) struct Uncopied<'zero_copy> {
    zero_copy: &'zero_copy ZeroCopyBuffer,
    pub indexes: Range<u64>,
}

impl ZeroCopyBuffer {
    /// The whole chunks in `range`, for a writer that buffers. `None` unless all of them are new, and they fill at
    /// least half of the buffer's memory.
    pub(super) fn uncopied(&self, state: &mut State, range: &Range<u64>) -> Option<Uncopied<'_>> {
        let WriteBehind { outbox, layout, .. } = state.write_behind()?;
        let indexes = range.start.div_ceil(CHUNK)..range.end / CHUNK;
        let is_new = |index| layout.place(index).is_none() && !outbox.buffers.contains_key(&index);
        let uncopied = Uncopied { zero_copy: self, indexes };
        (2 * uncopied.bytes() >= self.memory_bytes && uncopied.indexes.clone().all(is_new))
            .then_some(uncopied)
    }
}

impl Uncopied<'_> {
    fn bytes(&self) -> usize {
        self.indexes.clone().count() * CHUNK_BYTES as usize
    }

    /// The credit that the buffer needs beyond a chunk's worth for each chunk.
    pub fn surplus_bytes(&self) -> usize {
        self.zero_copy.memory_bytes.saturating_sub(self.bytes())
    }

    /// The zero-copy buffer's bytes, which hold their part of `credit` until the last reference to them is dropped.
    pub fn charge(&self, credit: &mut Credit) -> Bytes {
        let _credit = credit.split_off(self.zero_copy.memory_bytes);
        Bytes::from_owner(Charged { bytes: self.zero_copy.bytes.clone(), _credit })
    }
}

struct Charged {
    bytes: Bytes,
    _credit: Credit,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
