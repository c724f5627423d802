//! A range of a file that is fetched once, and then read by any number of threads without a copy.

use std::ops::Range;

use bytes::Bytes;
use catena_os::{Condvar, Mutex, MutexGuard};
use catena_types::Buffer;

use crate::{Result, interrupt};

/// Lies within one chunk.
pub(super) struct Extent {
    pub range: Range<u64>,
    progress: Mutex<Progress>,
    ended: Condvar,
}

enum Progress {
    NotStarted,
    Fetching,
    Fetched(Bytes),
    /// Errors are not shared. They may concern only the thread that fetched, or bytes that another does not need.
    Failed,
}

impl Extent {
    pub fn new(range: Range<u64>) -> Self {
        Self { range, progress: Mutex::new(Progress::NotStarted), ended: Condvar::new() }
    }

    pub fn length(&self) -> usize {
        (self.range.end - self.range.start) as usize
    }

    /// The size of its buffer.
    pub fn memory_bytes(&self) -> usize {
        Buffer::allocated_for(self.length())
    }

    /// Returns true to the first caller, who must call [`Self::complete`]. A reader fetches an extent that it needs
    /// even if the extent was queued for a background thread, so it never waits in a queue behind another file's
    /// stalled fetches.
    pub fn begin_fetch(&self) -> bool {
        let mut progress = self.progress.lock();
        let is_first = matches!(*progress, Progress::NotStarted);
        if is_first {
            *progress = Progress::Fetching;
        }
        is_first
    }

    /// `None` means that the fetch failed.
    pub fn complete(&self, bytes: Option<Bytes>) {
        *self.progress.lock() = bytes.map_or(Progress::Failed, Progress::Fetched);
        self.ended.notify_all();
    }

    pub fn has_failed(&self) -> bool {
        matches!(*self.progress.lock(), Progress::Failed)
    }

    /// Waits for the fetch, and returns the part that lies in `wanted`. `None` if the fetch failed.
    pub fn read(&self, wanted: &Range<u64>) -> Result<Option<Bytes>> {
        let part = overlap(&self.range, wanted);
        let part = (part.start - self.range.start) as usize..(part.end - self.range.start) as usize;
        Ok(match &*self.await_fetch()? {
            Progress::Fetched(bytes) => Some(bytes.slice(part)),
            _ => None,
        })
    }

    fn await_fetch(&self) -> Result<MutexGuard<'_, Progress>> {
        let mut progress = self.progress.lock();
        while matches!(*progress, Progress::NotStarted | Progress::Fetching) {
            interrupt::wait(&self.ended, &mut progress)?;
        }
        Ok(progress)
    }
}

pub(super) fn overlap(one: &Range<u64>, other: &Range<u64>) -> Range<u64> {
    one.start.max(other.start)..one.end.min(other.end)
}
