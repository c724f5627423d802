//! Copies that the mount has made, and that the kernel is repeating with ordinary writes.
//!
//! After a successful copy the kernel discards pages, with any stores to them. So the mount may refuse a copy that it has
//! made. The kernel's writes must then store nothing, because another host may have written those bytes since.

use std::ops::Range;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Part;
use crate::kernel::records::{FINISHED_COPY, Records, Saved};

#[derive(Clone, Serialize, Deserialize)]
pub struct FinishedCopy {
    pub thread: u32,
    pub source_inode: u64,
    /// The target's handle, and the bytes that have been written through it.
    pub handle: u64,
    pub bytes: Range<u64>,
}

/// Has at most one copy for each thread.
pub struct FinishedCopies {
    records: Records,
    copies: Mutex<Vec<(FinishedCopy, Saved)>>,
}

impl FinishedCopies {
    pub fn restore(records: &Records) -> anyhow::Result<Self> {
        let copies = anyhow::Result::from_iter(records.inherit(FINISHED_COPY))?;
        Ok(Self { records: records.clone(), copies: Mutex::new(copies) })
    }

    pub fn add(&self, copy: FinishedCopy) {
        let mut saved = Saved::default();
        self.records.save(&mut saved, FINISHED_COPY, &copy);
        self.copies.lock().push((copy, saved));
    }

    /// The copy that `write` may repeat. A signal can have ended that call, so the caller must still be inspected.
    pub fn find(&self, write: &Part) -> Option<FinishedCopy> {
        let is_repeated = |copy: &&FinishedCopy| {
            (copy.thread, copy.handle) == (write.header.pid, write.transfer.handle)
                && copy.bytes.contains(&write.transfer.offset)
        };
        self.copies.lock().iter().map(|(copy, _)| copy).find(is_repeated).cloned()
    }

    pub fn forget(&self, thread: u32) {
        self.copies.lock().retain(|(copy, _)| copy.thread != thread);
    }

    pub fn release(&self, handle: u64) {
        self.copies.lock().retain(|(copy, _)| copy.handle != handle);
    }
}
