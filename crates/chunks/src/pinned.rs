//! Reading one version of a chunk.

use std::fs::File;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use catena_types::{Payload, block_pieces};

use crate::Result;
use crate::data::{Source, stored_bytes};
use crate::engine::Engine;
use crate::queue::{Busy, Class};
use crate::record::{Extent, Key, Record};

/// One version of a chunk. Its bytes stay where they are while this lives, whatever becomes of the chunk.
pub struct Pinned {
    pub(crate) engine: Arc<Engine>,
    pub(crate) key: Key,
    pub(crate) record: Arc<Record>,
}

/// Where whole blocks of a chunk lie. Nothing has verified them: whoever receives them must.
#[derive(Clone, Debug)]
pub struct Plan {
    pub offset: u32,
    pub length: u32,
    pub checksums: Vec<u32>,
    pub spans: Vec<Span>,
    /// None of it has to come from the device.
    pub is_cached: bool,
}

#[derive(Clone, Debug)]
pub enum Span {
    File { file: Arc<File>, offset: u64, length: u32 },
    Memory(Bytes),
    Zeros(u32),
}

impl Pinned {
    pub fn length(&self) -> u32 {
        self.record.state.length
    }

    /// One for each block.
    pub fn checksums(&self) -> Vec<u32> {
        self.record.checksums_in(0..self.length())
    }

    /// The verified blocks that hold `range`, as far as the chunk reaches. If it holds none of the range,
    /// the payload is empty and at offset zero. It waits in the drive's queue as repair work.
    pub fn read(&self, range: Range<u32>) -> Result<Payload> {
        self.read_from(Source::Cache, self.record.widen(range))
    }

    /// The bytes of `range`, which must be whole blocks of the chunk, read one block at a time. Blocks that are
    /// unreadable or corrupt are left as zeros, and listed by their ranges in the chunk.
    pub fn read_intact(&self, range: Range<u32>) -> (Vec<u8>, Vec<Range<usize>>) {
        let (start, mut bytes) = (range.start as usize, vec![0; range.len()]);
        let blocks = block_pieces(0, bytes.len()).filter(|block| {
            let read = self.read((start + block.start) as u32..(start + block.end) as u32);
            read.map(|good| bytes[block.clone()].copy_from_slice(good.bytes())).is_err()
        });
        let bad = blocks.map(|block| start + block.start..start + block.end).collect();
        (bytes, bad)
    }

    /// Verifies the whole chunk as it is on the device, not in the page cache.
    pub fn scrub(&self) -> Result<()> {
        self.read_from(Source::Device, 0..self.length()).map(drop)
    }

    fn read_from(&self, source: Source, range: Range<u32>) -> Result<Payload> {
        let _permit = self.engine.data.queue.enter(Class::Repair, range.len() as u64);
        self.engine.data.read(&self.record, range, source)
    }

    /// Treats the chunk's file as one that is being overwritten here. A drive that waited for its own first
    /// overwrite would by then have a crowd of readers in its queue, ahead of that write.
    pub fn expect_overwrites(&self) {
        self.engine.data.heat.lock().note_overwrite(self.key, Instant::now());
    }

    /// The same blocks as [`Self::read`], for `sendfile`. Those that are not cached are on their way when
    /// this returns. Keep the pin until they have been sent.
    pub fn plan(&self, range: Range<u32>) -> std::result::Result<Plan, Busy> {
        let range = self.record.widen(range);
        let now = Instant::now();
        self.engine.data.welcome.lock().note_read(self.key.1.inode, range.end - range.start, now);
        let is_hot = self.engine.data.heat.lock().note_read(self.key, now);
        let in_memory = is_hot.then(|| self.in_memory(&range)).flatten();
        let (spans, is_cached) =
            in_memory.map_or_else(|| self.in_files(&range), |spans| Ok((spans, true)))?;
        let (offset, length) = (range.start, range.end - range.start);
        Ok(Plan { offset, length, checksums: self.record.checksums_in(range), spans, is_cached })
    }

    /// Nothing if the drive cannot read them. The usual way then finds that out, and has it repaired.
    fn in_memory(&self, range: &Range<u32>) -> Option<Vec<Span>> {
        self.spans(range, |extent| Some(self.engine.data.recall(extent).ok()?.into_iter().map(Span::Memory)))
    }

    /// With whether they were all cached. A throttled drive stands for one with no cache.
    fn in_files(&self, range: &Range<u32>) -> std::result::Result<(Vec<Span>, bool), Busy> {
        let data = &self.engine.data;
        let extents = || self.record.extents_in(range.clone());
        let is_cached = !data.throttle.is_on() && extents().all(|extent| data.is_cached(extent));
        if !is_cached {
            let bytes = stored_bytes(&self.record, range.clone());
            let _permit = data.queue.try_enter(Class::Read, bytes)?;
            let _transfer = data.throttle.admit_read(bytes);
            extents().for_each(|extent| data.prefetch(extent));
        }
        let in_file = |extent: Extent| {
            let (file, offset) = data.place_of(extent);
            Some([Span::File { file, offset, length: extent.length }])
        };
        Ok((self.spans(range, in_file).expect("every extent lies in a file"), is_cached))
    }

    fn spans<Spans: IntoIterator<Item = Span>>(
        &self,
        range: &Range<u32>,
        find: impl Fn(Extent) -> Option<Spans>,
    ) -> Option<Vec<Span>> {
        let gap = |from: u32, to: u32| (from < to).then(|| Span::Zeros(to - from));
        let (mut spans, mut reached) = (Vec::new(), range.start);
        for extent in self.record.extents_in(range.clone()) {
            spans.extend(gap(reached, extent.offset));
            spans.extend(find(extent)?);
            reached = extent.end();
        }
        spans.extend(gap(reached, range.end));
        Some(spans)
    }
}

impl Drop for Pinned {
    fn drop(&mut self) {
        self.engine.catalog.lock().unpin(self.key, &self.record);
    }
}
