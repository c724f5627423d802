//! Sums over a tree, kept up as it changes so that no question about a volume's size walks it.

use std::ops::{AddAssign, SubAssign};

use catena_types::{CHUNK_BYTES, Layout, Origins};

use super::{
    Garbage, Inode, Link, MemberPage, Preallocation, Record, Retained, Snapshot, Version, WriteHistory,
};

// What each kind of row takes in the log besides its names and values, rounded up.
const INODE_BYTES: u64 = 52;
/// With the file's `LastWrite`.
const LAYOUT_BYTES: u64 = 34;
const RUN_BYTES: u64 = 8;
const CHAIN_BYTES: u64 = 3;
const ENTRY_BYTES: u64 = 14;
const XATTR_BYTES: u64 = 16;
const SNAPSHOT_BYTES: u64 = 64;
const MEMBER_PAGE_BYTES: u64 = 24;
const FROZEN_BOUND_BYTES: u64 = 16;
const ORIGIN_BYTES: u64 = 24;
const RETAINED_BYTES: u64 = 24;
const REPLACED_BYTES: u64 = 24;
const OMISSION_BYTES: u64 = 16;
const LOST_CHUNK_BYTES: u64 = 28;
const PREALLOCATION_BYTES: u64 = 24;
const MILESTONE_BYTES: u64 = 24;
/// What a version takes besides the inode or the entry that it preserves.
const VERSION_BYTES: u64 = 8;

/// The sums for a whole tree, or for one of its rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub allocated_bytes: u64,
    /// About the size of one [`Rewrite`](super::Rewrite).
    pub record_bytes: u64,
    pub garbage_chunks: u64,
    /// In the chunks that only snapshots keep.
    pub retained_bytes: u64,
    /// The live files and the preserved versions whose records list [lost bytes](Record::lost).
    pub damaged_records: u64,
}

impl Inode {
    /// The size less its holes, to the nearest chunk.
    pub fn allocated_bytes(&self) -> u64 {
        self.allocated_bytes_with(0, self.record.size)
    }

    /// What it would be with so many more chunks, at this size.
    pub fn allocated_bytes_with(&self, more_chunks: u64, size: u64) -> u64 {
        (self.layout.chunk_count() + more_chunks).saturating_mul(CHUNK_BYTES.into()).min(size)
    }
}

impl Totals {
    /// What the quota limits.
    pub fn used_bytes(&self) -> u64 {
        self.allocated_bytes.saturating_add(self.retained_bytes)
    }

    pub(super) fn of_inode(inode: &Inode) -> Self {
        Self { allocated_bytes: inode.allocated_bytes(), ..Self::of_record(&inode.record, &inode.layout) }
    }

    /// A version's chunks are counted where the live file or the collector has them.
    pub(super) fn of_version(version: &Version) -> Self {
        let mut totals = Self::of_record(&version.record, &version.layout);
        totals += Self::of_row(VERSION_BYTES, 0);
        version.xattrs.iter().for_each(|(name, value)| totals += Self::of_xattr(name, value));
        totals
    }

    pub(super) fn of_preserved_entry(link: &Link) -> Self {
        Self::of_row(ENTRY_BYTES + VERSION_BYTES, link.name.len())
    }

    pub(super) fn of_snapshot(snapshot: &Snapshot) -> Self {
        Self::of_row(SNAPSHOT_BYTES, snapshot.name.len())
    }

    pub(super) fn of_omissions(omissions: &super::Omissions) -> Self {
        let path_bytes = omissions.files.iter().map(|file| file.path.len()).sum();
        Self::of_row(OMISSION_BYTES * (1 + omissions.files.len() as u64), path_bytes)
    }

    pub(super) fn of_members(page: &MemberPage) -> Self {
        Self::of_row(MEMBER_PAGE_BYTES, page.stored_bytes())
    }

    pub(super) fn of_frozen_bound() -> Self {
        Self::of_row(FROZEN_BOUND_BYTES, 0)
    }

    pub(super) fn of_replaced() -> Self {
        Self::of_row(REPLACED_BYTES, 0)
    }

    pub(super) fn of_displaced(name: &[u8]) -> Self {
        Self::of_row(REPLACED_BYTES, name.len())
    }

    pub(super) fn of_lost_chunk() -> Self {
        Self::of_row(LOST_CHUNK_BYTES, 0)
    }

    pub(super) fn of_preallocation(preallocation: &Preallocation) -> Self {
        Self::of_row(PREALLOCATION_BYTES + RUN_BYTES * preallocation.chunks.len() as u64, 0)
    }

    pub(super) fn of_write_history(history: &WriteHistory) -> Self {
        let entries = 1 + history.milestones.len() + history.changed_since_backup.len();
        Self::of_row(MILESTONE_BYTES * entries as u64, 0)
    }

    pub(super) fn of_origins(origins: &Origins) -> Self {
        Self::of_row(ORIGIN_BYTES * origins.0.len() as u64, 0)
    }

    pub(super) fn of_retained(retained: &Retained) -> Self {
        Self { retained_bytes: retained.bytes, ..Self::of_row(RETAINED_BYTES, 0) }
    }

    fn of_record(record: &Record, layout: &Layout) -> Self {
        let name = record.position().map(|(_, name)| name.len());
        let detail = name.or_else(|| record.target().map(|target| target.len())).unwrap_or(0);
        let runs = layout.runs();
        // Runs share their stripes, and most files have only one.
        let widest = runs.iter().map(|run| run.stripe.stored_length() as u64).max();
        let layout = widest
            .map_or(0, |chains| LAYOUT_BYTES + CHAIN_BYTES * chains + RUN_BYTES * (runs.len() as u64 - 1));
        Self {
            damaged_records: u64::from(!record.lost().is_empty()),
            ..Self::of_row(INODE_BYTES + layout, detail)
        }
    }

    pub(super) fn of_entry(link: &Link) -> Self {
        Self::of_row(ENTRY_BYTES, link.name.len())
    }

    pub(super) fn of_xattr(name: &[u8], value: &[u8]) -> Self {
        Self::of_row(XATTR_BYTES, name.len() + value.len())
    }

    pub(super) fn of_garbage(garbage: &Garbage) -> Self {
        Self { garbage_chunks: garbage.chunks.chunk_count(), ..Self::default() }
    }

    fn of_row(fixed_bytes: u64, other_bytes: usize) -> Self {
        Self { record_bytes: fixed_bytes + other_bytes as u64, ..Self::default() }
    }
}

/// Sizes come from clients, so a sum may wrap. It is right again once those files have gone.
impl AddAssign for Totals {
    fn add_assign(&mut self, other: Self) {
        self.allocated_bytes = self.allocated_bytes.wrapping_add(other.allocated_bytes);
        self.record_bytes = self.record_bytes.wrapping_add(other.record_bytes);
        self.garbage_chunks = self.garbage_chunks.wrapping_add(other.garbage_chunks);
        self.retained_bytes = self.retained_bytes.wrapping_add(other.retained_bytes);
        self.damaged_records = self.damaged_records.wrapping_add(other.damaged_records);
    }
}

impl SubAssign for Totals {
    fn sub_assign(&mut self, other: Self) {
        self.allocated_bytes = self.allocated_bytes.wrapping_sub(other.allocated_bytes);
        self.record_bytes = self.record_bytes.wrapping_sub(other.record_bytes);
        self.garbage_chunks = self.garbage_chunks.wrapping_sub(other.garbage_chunks);
        self.retained_bytes = self.retained_bytes.wrapping_sub(other.retained_bytes);
        self.damaged_records = self.damaged_records.wrapping_sub(other.damaged_records);
    }
}
