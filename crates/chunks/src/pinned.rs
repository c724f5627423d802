//! Reading one version of a chunk.

use std::fs::File;
use std::ops::Range;
use std::sync::Arc;

use catena_types::Payload;

use crate::Result;
use crate::data::{Source, stored_bytes};
use crate::engine::Engine;
use crate::record::{Key, Record};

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
}

#[derive(Clone, Debug)]
pub enum Span {
    File { file: Arc<File>, offset: u64, length: u32 },
    Zeros(u32),
}

impl Pinned {
    pub fn length(&self) -> u32 {
        self.record.state.length
    }

    /// The verified blocks that hold `range`, as far as the chunk reaches. If it holds none of the range,
    /// the payload is empty and at offset zero.
    pub fn read(&self, range: Range<u32>) -> Result<Payload> {
        self.engine.data.read(&self.record, self.record.widen(range), Source::Cache)
    }

    /// Verifies the whole chunk as it is on the device, not in the page cache.
    pub fn scrub(&self) -> Result<()> {
        self.engine.data.read(&self.record, 0..self.length(), Source::Device).map(drop)
    }

    /// The same blocks as [`Self::read`], for `sendfile`. Those that are not cached are on their way when
    /// this returns. Keep the pin until they have been sent.
    pub fn plan(&self, range: Range<u32>) -> Plan {
        let range = self.record.widen(range);
        let _transfer = self.engine.data.throttle.admit_read(stored_bytes(&self.record, range.clone()));
        let gap = |from: u32, to: u32| (from < to).then(|| Span::Zeros(to - from));
        let (mut spans, mut reached) = (Vec::new(), range.start);
        for extent in self.record.extents_in(range.clone()) {
            let (file, offset) = self.engine.data.prefetch(extent);
            spans.extend(gap(reached, extent.offset));
            spans.push(Span::File { file, offset, length: extent.length });
            reached = extent.end();
        }
        spans.extend(gap(reached, range.end));
        let (offset, length) = (range.start, range.end - range.start);
        Plan { offset, length, checksums: self.record.checksums_in(range), spans }
    }
}

impl Drop for Pinned {
    fn drop(&mut self) {
        self.engine.catalog.lock().unpin(self.key, &self.record);
    }
}
