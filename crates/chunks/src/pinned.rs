//! Reading one version of a chunk.

use std::ops::Range;
use std::sync::Arc;

use catena_types::{BLOCK_BYTES, Check, CheckKind, Checks, ChunkState, Payload, block_pieces};

use crate::Result;
use crate::disk::slack::Priority;
use crate::engine::Engine;
use crate::queue::{Busy, Class};
use crate::reader::Reader;
use crate::record::{Change, Key, Record};

/// One version of a chunk. Its bytes stay in place until this is dropped, even if the chunk is rewritten or deleted.
pub struct Pinned {
    pub(crate) engine: Arc<Engine>,
    pub(crate) key: Key,
    pub(crate) record: Arc<Record>,
}

impl Pinned {
    pub fn length(&self) -> u32 {
        self.record.state.length
    }

    pub fn state(&self) -> &ChunkState {
        &self.record.state
    }

    /// The stored checks of the blocks that hold `range`.
    pub fn checks(&self, range: Range<u32>) -> Checks {
        self.record.checks_in(self.record.widen(range))
    }

    /// The check of one of the chunk's blocks.
    pub fn check(&self, number: u32) -> Check {
        self.record.check(self.key.1, number)
    }

    /// The verified blocks that hold `range`, as far as the chunk reaches. If it holds none of the range,
    /// the payload is empty and at offset zero. They come from the device, and wait in its queue as repair work.
    pub fn read(&self, range: Range<u32>) -> Result<Payload> {
        let range = self.record.widen(range);
        let _permit = self.engine.data.queue.enter(Class::Repair, range.len() as u64);
        self.engine.data.read(self.key.1, &self.record, range)
    }

    /// The bytes of `range`, which must be whole blocks of the chunk, read one block at a time. Blocks that are
    /// unreadable or corrupt, and not in the cache, get filler that fails their checks, and are listed by their ranges in the chunk.
    pub fn read_intact(&self, range: Range<u32>) -> (Vec<u8>, Vec<Range<usize>>) {
        let (start, mut bytes) = (range.start as usize, vec![0; range.len()]);
        let blocks = block_pieces(0, bytes.len()).filter(|block| {
            let range = (start + block.start) as u32..(start + block.end) as u32;
            let read = self.read(range.clone()).ok().or_else(|| self.cached_block(range.clone()));
            match &read {
                Some(good) => bytes[block.clone()].copy_from_slice(good.bytes()),
                None => self.check(range.start / BLOCK_BYTES).fill_lost(&mut bytes[block.clone()]),
            }
            read.is_none()
        });
        let bad = blocks.map(|block| start + block.start..start + block.end).collect();
        (bytes, bad)
    }

    fn cached_block(&self, block: Range<u32>) -> Option<Payload> {
        self.engine.data.cached_block(self.key.1, &self.record, block)
    }

    /// Verifies the whole chunk as it is on the device. If it is intact and still has CRCs, it gets the drive's newer checks.
    pub fn scrub(&self) -> Result<()> {
        let payload = self.read(0..self.length())?;
        let is_outdated = self.length() > 0
            && (self.record.checks.kind(), self.engine.check_kind()) == (CheckKind::Crc, CheckKind::Xxh3);
        if is_outdated && self.engine.index_has_room(Priority::Write) {
            self.convert(&payload)
        } else {
            Ok(())
        }
    }

    /// Only the record changes. A chunk that is being written, or whose change a crash undoes, is left to the next scrub.
    fn convert(&self, payload: &Payload) -> Result<()> {
        let (mut catalog, entry) = self.engine.entry(self.key)?;
        let is_idle =
            entry.staged.is_none() && catalog.catalog_entry(self.key).is_none_or(|it| !it.is_locked);
        if is_idle && entry.committed.as_ref() == Some(&self.record) {
            let checks = payload.checks(CheckKind::Xxh3, self.key.1);
            let record = Record { checks, half_hashes: Vec::new(), ..Record::clone(&self.record) };
            catalog.change_lazily(self.key, entry, Change::Replace(Some(record.into())));
            self.engine.log_wakeup.wake();
        }
        Ok(())
    }

    /// The blocks that this version has changed since `base`, and that are unreadable or corrupt on the device.
    pub fn bad_blocks_since(&self, base: Option<&Self>) -> Vec<Range<u32>> {
        let is_changed =
            |&number: &u32| base.is_none_or(|it| !self.record.has_same_block(self.key.1, number, &it.record));
        let numbers = (0..self.length().div_ceil(BLOCK_BYTES)).filter(is_changed);
        let mut blocks = Vec::from_iter(numbers.map(|number| self.record.block(number)));
        let span = blocks.first().zip(blocks.last()).map(|(first, last)| first.start..last.end);
        let is_intact = span.is_none_or(|span| self.read(span).is_ok());
        blocks.retain(|block| !is_intact && self.read(block.clone()).is_err());
        blocks
    }

    /// The same blocks as [`Self::read`], for a client: unverified, and from the cache where possible.
    pub fn reader(&self, range: Range<u32>) -> std::result::Result<Reader<'_>, Busy> {
        Reader::start(self, self.record.widen(range))
    }

    /// Removes the chunk from the cache, in case its bytes were corrupted in memory and not on the drive.
    pub fn evict(&self) {
        self.record.runs().for_each(|run| self.engine.data.cache.forget(&run));
    }
}

impl Drop for Pinned {
    fn drop(&mut self) {
        self.engine.catalog.lock().unpin(self.key, &self.record);
    }
}
