//! Works out the next version of a chunk from the last one and a patch.
//!
//! Only the blocks that the patch's bytes touch are written anew. A block that is only truncated or extended with zeros
//! gets a new check and keeps its place, so it needs no space.
//!
//! A short append leaves its block's earlier units where they are, so that a log does not wear the drive out. The append
//! that completes the block writes all of it, so only a chunk's last block can be scattered in this way.

use std::ops::Range;
use std::sync::LazyLock;

use bytes::Bytes;
use catena_types::{BLOCK_BYTES, Buffer, CHUNK_BYTES, Check, CheckKind, ChunkId, ChunkState, Patch, Payload};

use crate::disk::runs::{Run, UNIT_BYTES, length, whole_units};
use crate::record::{Extent, Record};
use crate::{Error, Result};

static ZEROS: [u8; BLOCK_BYTES as usize] = [0; BLOCK_BYTES as usize];
static ZERO_BLOCK_CHECKS: LazyLock<[Check; 2]> =
    LazyLock::new(|| [CheckKind::Crc, CheckKind::Xxh3].map(|kind| Check::of(kind, &ZEROS)));

/// The most space that a patch can need, whatever it is applied to.
pub fn max_bytes(patch: Patch) -> u64 {
    let written = written_range(patch, patch.length_after(CHUNK_BYTES));
    whole_units(written.end - written.start)
}

fn written_range(patch: Patch, chunk_length: u32) -> Range<u32> {
    if patch.length == 0 {
        return 0..0;
    }
    let end = (patch.offset + patch.length).next_multiple_of(BLOCK_BYTES);
    patch.offset / BLOCK_BYTES * BLOCK_BYTES..end.min(chunk_length)
}

/// The blocks of `base` that a patch changes only in part, and so must read. There are three at most.
pub fn edge_blocks(base: &Record, patch: Patch) -> impl Iterator<Item = Range<u32>> {
    let (kept, length) = (base.state.length.min(patch.keep), patch.length_after(base.state.length));
    let new = patch.offset..patch.offset + patch.length;
    (0..kept).step_by(BLOCK_BYTES as usize).filter_map(move |start| {
        let (block, base_block) = (start..length.min(start + BLOCK_BYTES), base.widen(start..start + 1));
        let is_written = !new.is_empty() && new.start < block.end && start < new.end;
        let is_changed = is_written || kept < block.end || base_block != block;
        let is_replaced = new.start <= start && new.end >= kept.min(block.end);
        (is_changed && !is_replaced).then_some(base_block)
    })
}

/// A new version that has no addresses yet.
pub struct NewVersion {
    record: Record,
    /// The blocks of the chunk that `bytes` hold.
    pub written: Range<u32>,
    /// Page-aligned, and padded to whole units.
    pub bytes: Bytes,
    /// So many of the first `bytes` are on the drive already.
    shared_bytes: u32,
}

impl NewVersion {
    /// `read_block` gives a block of `base`, or `None` if it is corrupt. The checks are of `kind` if nothing of `base`
    /// survives, and otherwise of the kind that it has.
    pub fn new(
        (chunk, kind): (ChunkId, CheckKind),
        base: &Record,
        patch: Patch,
        state: ChunkState,
        payload: &Payload,
        read_block: impl Fn(Range<u32>) -> Option<Payload>,
    ) -> Result<Self> {
        if payload.bytes().len() != patch.length as usize
            || (patch.length > 0 && payload.offset() != patch.offset)
        {
            return Err(Error::Invalid("the bytes are not those that the patch describes"));
        }
        if state.length != patch.length_after(base.state.length) {
            return Err(Error::Invalid("the patch does not give the chunk the stated length"));
        }
        let written = written_range(patch, state.length);
        let kept = base.state.length.min(patch.keep);
        let replaces_all = kept == 0 || patch.offset == 0 && patch.length >= kept;
        let kind = if replaces_all { kind } else { base.checks.kind() };
        let copy = padded_copy(payload, &written);
        let mut merge = Merge { chunk, kind, base, kept, payload, copy, written: &written };
        let checks: Vec<_> = (0..state.length)
            .step_by(BLOCK_BYTES as usize)
            .map(|start| merge.block(start..state.length.min(start + BLOCK_BYTES), &read_block))
            .collect();
        let bytes = merge.copy.map_or_else(|| payload.bytes().clone(), Buffer::freeze);
        let extents = base.extents_in(0..kept.min(written.start)).chain(base.extents_in(written.end..kept));
        let mut record = Record { state, extents: extents.collect(), ..Record::default() };
        record.set_checks(chunk, &checks);
        Ok(Self { record, written, bytes, shared_bytes: 0 })
    }

    /// If `patch` is a short append, keeps the units of `base` in front of it. Those must be intact on this drive.
    pub fn share_units_of(&mut self, base: &Record, patch: Patch) {
        let is_append = patch.length > 0 && patch.offset == base.state.length && patch.keep >= patch.offset;
        if is_append && self.written.len() < BLOCK_BYTES as usize {
            let shared = self.written.start..patch.offset - patch.offset % UNIT_BYTES as u32;
            self.shared_bytes = shared.end - shared.start;
            self.record.extents.extend(base.extents_in(shared));
        }
    }

    pub fn bytes_to_write(&self) -> &[u8] {
        &self.bytes[self.shared_bytes as usize..]
    }

    /// The record, given where [`Self::bytes_to_write`] went.
    pub fn place(mut self, runs: &[Run]) -> Record {
        let extents = &mut self.record.extents;
        let mut offset = self.written.start + self.shared_bytes;
        for run in runs {
            let length = (length(run) as u32).min(self.written.end - offset);
            extents.push(Extent { offset, length, address: run.start });
            offset += length;
        }
        extents.sort_unstable_by_key(|extent| extent.offset);
        extents.dedup_by(|next, extent| {
            let continues =
                next.offset == extent.end() && next.address == extent.address + u64::from(extent.length);
            extent.length += if continues { next.length } else { 0 };
            continues
        });
        self.record
    }
}

/// The payload with zeros around it, or `None` if it can be written as it is.
fn padded_copy(payload: &Payload, written: &Range<u32>) -> Option<Buffer> {
    let bytes = payload.bytes();
    let padded = whole_units(written.end - written.start) as usize;
    if padded == bytes.len() && (padded == 0 || bytes.as_ptr().addr().is_multiple_of(UNIT_BYTES as usize)) {
        return None;
    }
    let mut copy = Buffer::new(padded);
    let (before, rest) = copy.split_at_mut((payload.offset() - written.start) as usize);
    let (middle, after) = rest.split_at_mut(bytes.len());
    before.fill(0);
    middle.copy_from_slice(bytes);
    after.fill(0);
    Some(copy)
}

struct Merge<'a> {
    chunk: ChunkId,
    kind: CheckKind,
    base: &'a Record,
    kept: u32,
    payload: &'a Payload,
    written: &'a Range<u32>,
    copy: Option<Buffer>,
}

impl Merge<'_> {
    /// Completes one block of the new version, and returns its check.
    fn block(&mut self, block: Range<u32>, read_block: impl Fn(Range<u32>) -> Option<Payload>) -> Check {
        let number = block.start / BLOCK_BYTES;
        let base_block = self.base.widen(block.clone());
        let kept = (self.kept.clamp(block.start, block.end) - block.start) as usize;
        let new = self.new_part(&block);
        if new.len() == block.len() {
            return self.payload.check(self.kind, number).expect("the payload covers the block");
        }
        if new.is_empty() && kept == 0 && block.len() == ZEROS.len() {
            return ZERO_BLOCK_CHECKS[self.kind as usize];
        }
        if new.is_empty() && kept == block.len() && base_block == block {
            return self.base.check(self.chunk, number);
        }
        let mut scratch = Vec::new();
        let bytes = match self.copy.as_mut().filter(|_| !new.is_empty()) {
            Some(copy) => &mut copy[(block.start - self.written.start) as usize..][..block.len()],
            None => {
                scratch.resize(block.len(), 0);
                &mut scratch[..]
            }
        };
        let survivors = [0..new.start.min(kept), new.end.min(kept)..kept];
        if survivors.iter().any(|range| !range.is_empty()) {
            // The old block is corrupt, and the caller accepts that. A new check would make its lost bytes look valid.
            let Some(old) = read_block(base_block) else { return Check::failing(self.kind, bytes) };
            survivors.into_iter().for_each(|range| bytes[range.clone()].copy_from_slice(&old.bytes()[range]));
        }
        Check::of(self.kind, bytes)
    }

    /// What the payload covers of `block`, counting from the block's start.
    fn new_part(&self, block: &Range<u32>) -> Range<usize> {
        let within = |offset: u32| (offset.clamp(block.start, block.end) - block.start) as usize;
        within(self.payload.offset())
            ..within(self.payload.offset().saturating_add(self.payload.bytes().len() as u32))
    }
}
