//! Space that `fallocate` sets aside for a file. It counts against the quota at once, and lets the file grow by that much
//! whatever other files take.
//!
//! The manager takes it off the cluster's free space, so no volume promises that [room](super::room) to other files.
//!
//! Invariant: any growth of a file uses up its preallocation, also outside the ranges, or it could be spent twice.

use std::ops::Range;

use catena_types::{CHUNK_BYTES, ClientId, Feature, InodeId, MAX_FILE_BYTES};
use catena_wire::meta::Error;

use super::leases::Right;
use super::{Attempt, Volume, indexes};
use crate::tree::{Change, Inode, Preallocation};

const CHUNK: u64 = CHUNK_BYTES as u64;
/// In one file. A call that needs another gives `NoSpace`.
pub(super) const MAX_RANGES: usize = 16_384;

impl Preallocation {
    fn add(&mut self, bytes: &Range<u64>) {
        let Range { mut start, mut end } = indexes(bytes);
        let touching =
            self.chunks.partition_point(|it| it.1 < start)..self.chunks.partition_point(|it| it.0 <= end);
        for (other_start, other_end) in self.chunks.drain(touching.clone()) {
            (start, end) = (start.min(other_start), end.max(other_end));
        }
        self.chunks.insert(touching.start, (start, end));
        self.end = self.end.max(bytes.end);
    }

    /// Removes the chunks of which no byte outside `bytes` was asked for.
    fn remove(&mut self, bytes: &Range<u64>) {
        let first = bytes.start.div_ceil(CHUNK);
        let last = if bytes.end >= self.end { u64::MAX } else { bytes.end / CHUNK };
        if first < last {
            let sides = |&(start, end): &(u64, u64)| [(start, end.min(first)), (start.max(last), end)];
            self.chunks = self.chunks.iter().flat_map(sides).filter(|(start, end)| start < end).collect();
        }
        if bytes.end >= self.end {
            self.end = self.end.min(bytes.start);
        }
    }

    /// The allocated size of the file, at this `size`, once the ranges have no holes.
    fn filled_bytes(&self, file: &Inode, size: u64) -> u64 {
        let holes = |&(start, end): &(u64, u64)| {
            end.saturating_sub(start + file.layout.slice(start..end).chunk_count())
        };
        file.allocated_bytes_with(self.chunks.iter().map(holes).sum(), size.max(self.end))
    }
}

impl Volume {
    pub(super) fn preallocate(
        &mut self,
        client: ClientId,
        inode: InodeId,
        bytes: &Range<u64>,
        cluster_free_bytes: u64,
    ) -> Attempt {
        if bytes.is_empty() || bytes.end > MAX_FILE_BYTES {
            return Err(if bytes.is_empty() { Error::Invalid } else { Error::FileTooLarge }.into());
        }
        let file = self.tree.file(inode)?;
        let mut preallocation = self.tree.preallocations.get(&inode).cloned().unwrap_or_default();
        preallocation.add(bytes);
        preallocation.allocated_bytes = preallocation.filled_bytes(file, file.record.size);
        let (needed, ledger) = (preallocation.allocated_bytes - file.allocated_bytes(), &self.quota_ledger);
        let more = needed.saturating_sub(ledger.preallocated_to(inode));
        if more == 0 {
            return Ok(());
        }
        self.check_quota_for(needed.saturating_sub(ledger.granted_to(inode)))?;
        let is_stored = self.tree.format_level.allows(Feature::Preallocations);
        if is_stored {
            self.check_room_for(inode, &preallocation)?;
            // These leases let other hosts cache `st_blocks`.
            self.recall_unless(inode, &[Right::Cached, Right::Owned], |_, holder| holder == client)?;
        }
        self.claim_preallocation(inode, more, cluster_free_bytes)?;
        if is_stored {
            self.set_preallocation(inode, preallocation);
        }
        Ok(())
    }

    /// Every file may have one range, so that a full volume's files can still be written.
    fn check_room_for(&self, inode: InodeId, preallocation: &Preallocation) -> Attempt {
        match preallocation.chunks.len() {
            ranges if ranges > MAX_RANGES => Err(Error::NoSpace.into()),
            ranges if ranges > self.tree.preallocations.get(&inode).map_or(1, |it| it.chunks.len()) => {
                self.check_may_add_records()
            }
            _ => Ok(()),
        }
    }

    pub(super) fn deallocate(&mut self, inode: InodeId, bytes: &Range<u64>) -> Attempt {
        let size = self.tree.file(inode)?.record.size;
        // An owner may have been told that it can use all of it.
        if self.tree.writers_of(inode).next().is_some() {
            self.quota_ledger.set_grant(inode, self.quota_ledger.granted_to(inode));
        }
        self.reduce_preallocation(inode, bytes, size, self.quota_ledger.preallocated_to(inode));
        Ok(())
    }

    /// Gives up what lies in `bytes`. The file will have this `size`, and had `earlier` bytes set aside.
    pub(super) fn reduce_preallocation(
        &mut self,
        inode: InodeId,
        bytes: &Range<u64>,
        size: u64,
        earlier: u64,
    ) {
        let Some(mut preallocation) = self.tree.preallocations.get(&inode).cloned() else { return };
        preallocation.remove(bytes);
        let file = &self.tree.inodes[&inode];
        let most = file.allocated_bytes_with(0, size).saturating_add(earlier);
        preallocation.allocated_bytes = preallocation.filled_bytes(file, size).min(most);
        if self.check_room_for(inode, &preallocation).is_ok() {
            self.set_preallocation(inode, preallocation);
        }
    }

    /// The file's owner has used this much of its quota grant for copies of frozen chunks.
    pub(super) fn spend_preallocation(&mut self, inode: InodeId, bytes: u64) {
        if let Some(earlier) = self.tree.preallocations.get(&inode).filter(|_| bytes > 0) {
            let allocated_bytes = earlier.allocated_bytes.saturating_sub(bytes);
            self.set_preallocation(inode, Preallocation { allocated_bytes, ..earlier.clone() });
        }
    }

    pub(super) fn set_preallocation(&mut self, inode: InodeId, preallocation: Preallocation) {
        self.change(Change::Preallocation { inode, preallocation: Some(preallocation) });
        self.count_preallocation(inode);
    }

    pub(super) fn inherit_preallocations(&mut self) {
        let inodes = Vec::from_iter(self.tree.preallocations.keys().copied());
        inodes.into_iter().for_each(|inode| self.count_preallocation(inode));
    }

    /// Call whenever the file's allocated size may have changed. Removes a preallocation that is used up, or has no file.
    pub(super) fn count_preallocation(&mut self, inode: InodeId) {
        let Some(preallocation) = self.tree.preallocations.get(&inode) else { return };
        let left = |file: &Inode| preallocation.allocated_bytes.saturating_sub(file.allocated_bytes());
        let bytes = self.tree.file(inode).map_or(0, left);
        self.quota_ledger.set_preallocated(inode, bytes);
        if bytes == 0 {
            self.change(Change::Preallocation { inode, preallocation: None });
        } else {
            self.room.once_preallocated.insert(inode);
        }
    }
}
