//! Decides whether the index has room for another change. No I/O.
//!
//! Every write adds to the index, whether or not it has bytes. So chunk data always leaves some of the file system free:
//! the *slack*. A write with bytes is taken only while most of the slack is left, beside the index's room to double.
//!
//! What cancels or fences a write must be taken even then, or the file could not be read. It needs only the log, which is
//! preallocated. If the index can take no checkpoint, the log fills up: fences are refused first, and deletions last.

use catena_types::Patch;
use catena_types::sabotage::Bug;

use crate::record::Record;

/// The bounds of the slack. The minimum is enough for a lab's dozen drives on one small file system.
const MAX_SLACK_BYTES: u64 = 1 << 30;
const MIN_SLACK_BYTES: u64 = 160 << 20;
/// A checkpoint copies one stored page of the index for each change, and may split it.
const GROWTH_PER_CHANGE_BYTES: u64 = 10 << 10;
/// What the new records of one checkpoint can take, when they are packed into pages.
const NEW_RECORDS_BYTES: u64 = 16 << 20;

/// What data leaves free for the index and the log, in a file system or a capacity of `size` bytes.
pub fn slack_bytes(size: u64) -> u64 {
    (size / 64).clamp(MIN_SLACK_BYTES, MAX_SLACK_BYTES).min(size / 4)
}

/// How much of the slack chunk data may take after all, for [`Drive::overdrawing`](crate::Drive::overdrawing).
pub fn overdraft_bytes(size: u64) -> u64 {
    slack_bytes(size) / 8
}

/// Kinds of change, in the order in which a filling drive refuses them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Writes bytes, or creates a chunk that is not empty.
    Write,
    /// Fences a file, leaves a tombstone, or changes a chunk's length. Removing a file can need these.
    Bookkeeping,
    /// Empties a chunk that holds data.
    Deletion,
}

impl Priority {
    pub fn of(patch: Patch, committed: Option<&Record>) -> Self {
        match committed {
            Some(record) if patch == Patch::EMPTY && !record.extents.is_empty() => Self::Deletion,
            Some(_) if patch.length == 0 => Self::Bookkeeping,
            None if patch == Patch::EMPTY => Self::Bookkeeping,
            _ => Self::Write,
        }
    }

    /// Whether such a change is accepted while no checkpoint can free any of the log. The last pages are for commits.
    pub fn fits_log(self, free_pages: u64, log_pages: u64) -> bool {
        match self {
            Self::Write => false,
            Self::Bookkeeping => free_pages > log_pages / 8,
            Self::Deletion => free_pages > log_pages / 16,
        }
    }

    /// Whether such a change is accepted when `spent` bytes of the `slack` are gone.
    pub fn is_allowed(self, spent: u64, slack: u64) -> bool {
        match self {
            Self::Write => spent <= slack / 4,
            Self::Bookkeeping => spent <= slack / 2,
            Self::Deletion => true,
        }
    }
}

/// The file system and the index, as they were last measured.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub file_system_bytes: u64,
    pub available_bytes: u64,
    pub index_bytes: u64,
    /// What the index lacks of the [preallocated space](super::preallocate) to double.
    pub index_shortage_bytes: u64,
    pub is_log_preallocated: bool,
}

impl Usage {
    /// Whether the file system has room for such a change, in addition to `uncheckpointed` changes that are only in the
    /// log.
    pub fn allows(self, priority: Priority, uncheckpointed: u64) -> bool {
        let growth = (uncheckpointed * GROWTH_PER_CHANGE_BYTES).min(self.index_bytes + NEW_RECORDS_BYTES);
        let slack = slack_bytes(self.file_system_bytes);
        let spent = (slack + growth.max(self.index_shortage_bytes)).saturating_sub(self.available_bytes);
        priority.is_allowed(spent, slack)
            || priority == Priority::Bookkeeping && self.is_log_preallocated && !Bug::NoRoomToFence.is_on()
    }

    /// What the index may preallocate without stopping writes.
    pub fn preallocatable_bytes(self) -> u64 {
        let slack = slack_bytes(self.file_system_bytes);
        self.available_bytes.saturating_sub(slack - slack / 4)
    }

    /// Whether more than a quarter of the slack is gone. Chunk data never takes the slack, so another program probably
    /// has.
    pub fn is_file_system_full(self) -> bool {
        !self.allows(Priority::Write, 0)
    }
}
