//! Reads that meet the end of a file while it grows.
//!
//! If the file has only been appended to meanwhile, the read stops at the size that it learnt first.
//!
//! Any other cannot stop at a size that it learnt beforehand, because a later write may straddle that size. Nor can
//! it retry until the size stops changing: busy appenders would keep it retrying until its buffer was full. So it
//! fetches all that the last chunk has, and asks for the size afterwards. The result is a state that the file really
//! had, because meta lets no overwrite reach a chunk before the appends that had already returned.

use std::sync::Arc;

use catena_wire::meta::{InodeInfo, Serial};

use crate::Result;
use crate::client::Core;
use crate::inode::{Guard, Inode};
use crate::piece::CHUNK;
use crate::read::map;

/// A size that the file has had during a read.
#[derive(Clone, Copy)]
pub(super) struct KnownSize {
    pub size: u64,
    /// When meta gave it, if it did.
    serial: Option<Serial>,
    only_appended_since: Option<Serial>,
}

impl KnownSize {
    pub fn cached(size: u64) -> Self {
        Self { size, serial: None, only_appended_since: None }
    }

    pub fn of(info: &InodeInfo) -> Self {
        let (serial, only_appended_since) = (Some(info.serial), info.only_appended_since);
        Self { size: info.attributes.size, serial, only_appended_since }
    }

    /// Whether the bytes below this size, which were fetched before `later` was learnt, are a state that the file has had.
    pub fn still_ends_a_read(self, later: Self) -> bool {
        self.size == later.size || later.only_appended_since.is_some_and(|since| Some(since) < self.serial)
    }
}

impl Core {
    /// `size` is one that the file has had during this call. `None` if the read must be done again.
    pub fn read_growing(
        self: &Arc<Self>,
        inode: &Arc<Inode>,
        state: &mut Guard<'_>,
        offset: u64,
        size: u64,
        into: &mut [u8],
    ) -> Result<Option<usize>> {
        let (wanted, chunk_end) = (offset..offset + into.len() as u64, size.next_multiple_of(CHUNK));
        let end = wanted.end.min(chunk_end);
        if end <= size {
            return Ok(None);
        }
        let into = &mut into[..(end - offset) as usize];
        if state.owner.is_some() {
            self.read_owned(inode, state, offset..end, into)?;
            // The lock has been held since the last piece was completed.
            let size = state.attributes.size;
            return Ok((size <= chunk_end)
                .then(|| size.clamp(offset, end) - offset)
                .map(|length| length as usize));
        }

        let whole = map(state, offset..end);
        let stored = Guard::unlocked(state, || self.io.fetch_stored(&whole, into))?;
        // A chunk ends where some write ended, but that write may not have been published yet.
        let reached = size.max(offset + stored as u64);
        let latest = self.size_after_fetch(inode, state, &wanted, size)?;
        if !latest.is_some_and(|latest| (reached..=chunk_end).contains(&latest.size)) {
            return Ok(None);
        }
        // The write that ended the chunk may also have left a gap, which another write filled before the size covered
        // either. So read the new part again and compare.
        let (fresh, mut again) = (map(state, size..reached), vec![0; (reached - size) as usize]);
        Guard::unlocked(state, || self.io.fetch(&fresh, &mut again))?;
        let length = (reached - offset) as usize;
        Ok(into[..length].ends_with(&again).then_some(length))
    }
}
