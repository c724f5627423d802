//! Preallocates file-system space for the log and the index.
//!
//! Chunks are written only into space that was allocated first, but the log and the index are sparse files. If another
//! program took the last free block, their next write would fail. With their blocks allocated in advance, a drive on a
//! full file system only refuses new data: it still serves reads, fences, deletes and restarts.
//!
//! An unused drive takes under 1 MiB. The log's share doubles as its first lap goes on, and the index's follows it.

use std::sync::atomic::Ordering::Relaxed;

use super::directory::{INDEX_FILE, LOG_FILE, LOG_MIRROR_FILE};
use crate::Result;
use crate::disk::{DiskFile, PAGE_BYTES, unless_full};
use crate::engine::Engine;

/// Twice the batch of a chunk that remembers all the writers that it can.
const MIN_LOG_PAGES: u64 = 64;

/// How much to preallocate for an index file of this length. The B-tree grows by doubling its file.
pub fn index_preallocation_bytes(length: u64) -> u64 {
    2 * length + (64 << 10)
}

impl Engine {
    /// Allocates twice the `used_pages` of the log and its mirror, if the file system has room. Returns whether the log
    /// has that.
    pub fn preallocate_log(&self, used_pages: u64) -> Result<bool> {
        let ring = self.log.pages();
        let wanted = (2 * used_pages.min(ring) + MIN_LOG_PAGES).next_power_of_two().min(ring);
        if self.allocated_log_pages.load(Relaxed) >= wanted {
            return Ok(true);
        }
        let bytes = wanted * PAGE_BYTES as u64;
        if !unless_full(self.directory.open(LOG_FILE)?.reserve(bytes))? {
            return Ok(false);
        }
        self.allocated_log_pages.store(wanted, Relaxed);
        self.preallocate_beside_log().map(|()| true)
    }

    /// Lets the log's mirror and the index keep pace with the log.
    pub fn preallocate_beside_log(&self) -> Result<()> {
        if self.log.has_mirror() {
            self.preallocate(&self.directory.open(LOG_MIRROR_FILE)?, self.allocated_log_bytes())?;
        }
        self.preallocate_index()
    }

    fn allocated_log_bytes(&self) -> u64 {
        self.allocated_log_pages.load(Relaxed) * PAGE_BYTES as u64
    }

    /// Allocates room for the index to double, and for as much as the log can hold, if the file system has it.
    pub fn preallocate_index(&self) -> Result<()> {
        let wanted = index_preallocation_bytes(self.index.length()).max(self.allocated_log_bytes());
        if self.index.stored_bytes()? < wanted {
            self.preallocate(&self.directory.open(INDEX_FILE)?, wanted)?;
        }
        Ok(())
    }

    fn preallocate(&self, file: &DiskFile, bytes: u64) -> Result<()> {
        if bytes.saturating_sub(file.stored_bytes()?) <= self.measure()?.preallocatable_bytes() {
            unless_full(file.reserve(bytes))?;
        }
        Ok(())
    }
}
