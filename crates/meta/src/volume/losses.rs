//! Records the bytes that are lost when a chain resumes from an older copy.
//!
//! A chunk that such a copy lacks gives an error by itself. A chunk that has missed an append is only short, and would
//! read as zeros. Nothing tells it from one that ends in a hole, so both count as having lost bytes.
//!
//! The chain is down, so a writer may be unable to give up its lease. The loss is therefore recorded without waiting,
//! and the leases are recalled afterwards. Hosts get the lost ranges with their next lease. Meta cannot know how
//! far such a writer has written, so its file gets dropped writes, and its sync fails.

use catena_types::{CHUNK_BYTES, ChunkId, Feature, InodeId, Layout, Origins};
use catena_wire::meta::{Error, Reply, Response};

use super::Volume;
use super::leases::Right;
use crate::tree::{Change, Record};

impl Volume {
    /// Answers `Request::RecordShortChunks`.
    pub(super) fn record_short_chunks(
        &mut self,
        chunks: &[(ChunkId, u32)],
        is_last_attempt: bool,
    ) -> Response {
        if !self.tree.format_level.allows(Feature::LostRanges) {
            return Err(Error::Invalid);
        }
        let mut is_settled = true;
        for &(chunk, length) in chunks {
            for inode in Vec::from_iter(self.tree.users_of(chunk.inode)) {
                if is_last_attempt {
                    self.drop_writes_of_recalled_writers(inode);
                }
                // A writer may have yet to report a size that includes lost bytes.
                if self.record_short_chunk(inode, chunk, length) || self.tree.is_being_written(inode) {
                    is_settled &= self.recall(inode, Right::MODES, None).is_ok();
                }
            }
        }
        if is_settled { Ok(Reply::Done) } else { Err(Error::Busy) }
    }

    fn drop_writes_of_recalled_writers(&mut self, inode: InodeId) {
        for writer in Vec::from_iter(self.tree.writers_of(inode)) {
            if self.leases.get(inode, writer).is_none_or(|hold| hold.mode_recalled) {
                self.record_dropped(inode, self.unsynced_of(inode, writer));
            }
        }
    }

    /// Marks the file and its preserved versions. Returns whether the live file has lost bytes in the chunk.
    fn record_short_chunk(&mut self, inode: InodeId, chunk: ChunkId, length: u32) -> bool {
        let with_loss = |record: &Record, layout: &Layout, origins: &Origins| {
            layout.place(chunk.index).filter(|&place| origins.chunk(inode, place, chunk.index) == chunk)?;
            record_with_loss(record, chunk.index, length)
        };
        let file = self.tree.inodes.get(&inode);
        let marked = file.and_then(|it| with_loss(&it.record, &it.layout, &self.tree.origins(inode)));
        let has_loss = marked.is_some();
        // This comes first, because it may preserve a version.
        if has_loss && marked.as_ref() != file.map(|it| &it.record) {
            self.change(Change::Inode { inode, record: marked });
        }
        let versions = self.tree.snapshots.versions_of(inode).filter_map(|(last, version)| {
            let record = with_loss(&version.record, &version.layout, &version.origins)?;
            (record != version.record).then(|| {
                let mut version = Box::new(version.clone());
                version.record = record;
                Change::Version { inode, last, version: Some(version) }
            })
        });
        for change in Vec::from_iter(versions) {
            self.view_pages = Default::default();
            self.change(change);
        }
        has_loss
    }
}

/// `None` if the file needs no more than `length` bytes of the chunk at `index`.
fn record_with_loss(record: &Record, index: u64, length: u32) -> Option<Record> {
    let start = index.checked_mul(CHUNK_BYTES.into())?;
    let bytes = start.checked_add(length.into())?..record.size.min(start.checked_add(CHUNK_BYTES.into())?);
    if bytes.is_empty() {
        return None;
    }
    let (mut record, mut lost) = (record.clone(), record.lost());
    if !lost.iter().any(|it| it.start <= bytes.start && bytes.end <= it.end) {
        lost.retain(|it| it.start < bytes.start || bytes.end < it.end);
        lost.push(bytes);
        record.set_detail(record.is_restored(), lost);
    }
    Some(record)
}
