//! Preallocates file-system space for the log and the index.
//!
//! Chunks are written only into space that was allocated first, but the log and the index are sparse files. If another
//! program took the last free block, their next write would fail, and the drive with it. With their blocks allocated
//! in advance, a drive on a full file system only refuses new data: it still serves reads, deletes and restarts.

use super::directory::{INDEX_FILE, LOG_FILE, LOG_MIRROR_FILE};
use crate::Result;
use crate::disk::{DiskFile, unless_full};
use crate::engine::Engine;

const MIN_INDEX_BYTES: u64 = 8 << 20;

/// How much to preallocate for an index file of this length. The B-tree grows by doubling its file.
pub fn index_preallocation_bytes(length: u64) -> u64 {
    (2 * length + (64 << 10)).max(MIN_INDEX_BYTES)
}

impl Engine {
    /// Allocates the whole log and its mirror, if the file system has room. Returns whether both are allocated.
    pub fn preallocate_log(&self) -> Result<bool> {
        let mut is_preallocated = true;
        for name in [LOG_FILE].into_iter().chain(self.log.has_mirror().then_some(LOG_MIRROR_FILE)) {
            let file = self.directory.open(name)?;
            is_preallocated &= self.preallocate(&file, file.length()?)?;
        }
        Ok(is_preallocated)
    }

    /// Allocates room for the index to double, if the file system has it.
    pub fn preallocate_index(&self) -> Result<()> {
        let wanted = index_preallocation_bytes(self.index.length());
        if self.index.stored_bytes()? < wanted {
            self.preallocate(&self.directory.open(INDEX_FILE)?, wanted)?;
        }
        Ok(())
    }

    fn preallocate(&self, file: &DiskFile, bytes: u64) -> Result<bool> {
        let missing = bytes.saturating_sub(file.stored_bytes()?);
        Ok(missing == 0 || missing <= self.allocatable_bytes()? && unless_full(file.reserve(bytes))?)
    }
}
