//! Which files have gaps: bytes that nobody wrote, because a write further on grew the file past them.
//!
//! Clients get this as `Attributes::gaps_end`. It is not stored, so a new leader knows of no gaps.

use std::collections::BTreeMap;

use catena_types::InodeId;

/// Gaps are remembered for this many files. If a file's gaps are forgotten, a write there that might be an
/// append is refused.
const MAX_FILES_WITH_GAPS: usize = 100_000;

/// Where each file's last gap ends, for the files that have one.
#[derive(Debug, Default)]
pub struct Gaps(BTreeMap<InodeId, u64>);

impl Gaps {
    pub fn end(&self, inode: InodeId) -> u64 {
        self.0.get(&inode).copied().unwrap_or(0)
    }

    /// The file has grown past bytes that nobody wrote, up to `end`.
    pub fn record(&mut self, inode: InodeId, end: u64) {
        if end > self.end(inode) {
            if self.0.len() == MAX_FILES_WITH_GAPS {
                self.0.pop_first();
            }
            self.0.insert(inode, end);
        }
    }

    pub fn truncate(&mut self, inode: InodeId, size: u64) {
        self.0.entry(inode).and_modify(|end| *end = size.min(*end));
    }

    pub fn remove(&mut self, inode: InodeId) {
        self.0.remove(&inode);
    }
}
