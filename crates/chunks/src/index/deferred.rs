//! Keeps the index's writes in memory while its file system has no room for them.
//!
//! From the first write that finds no space, every change to the file joins a queue, and reads see the queued sectors. The
//! tree works as usual, so the drive still opens and serves. [`DeferringFile::catch_up`] applies the queue in order.
//!
//! Invariants:
//! - The file is always as a crash at some earlier moment would have left it, which the tree recovers from.
//! - While the file [is behind](DeferringFile::is_behind), no commit is durable, so the log must keep its changes.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use super::backend::resize;
use crate::disk::sector::SECTOR_BYTES;
use crate::disk::{DiskFile, unless_full};

/// One change to the index's file.
#[derive(Debug)]
pub enum FileChange {
    /// Whole sectors, from the one with this number.
    Write(u64, Vec<u8>),
    Resize(u64),
    Sync,
}

/// The index's file, with the changes that it has had no room for.
#[derive(Debug)]
pub struct DeferringFile {
    pub file: DiskFile,
    is_behind: AtomicBool,
    /// The file never catches up.
    is_frozen: bool,
    deferred: Mutex<Deferred>,
}

#[derive(Debug, Default)]
struct Deferred {
    /// At most one transaction's, because none is begun while the file is behind.
    queue: VecDeque<FileChange>,
    sectors: HashMap<u64, [u8; SECTOR_BYTES]>,
}

impl DeferringFile {
    pub fn new(file: DiskFile) -> Self {
        Self { file, is_behind: false.into(), is_frozen: false, deferred: Mutex::default() }
    }

    pub fn frozen(file: DiskFile) -> Self {
        Self { is_behind: true.into(), is_frozen: true, ..Self::new(file) }
    }

    pub fn is_behind(&self) -> bool {
        self.is_behind.load(Ordering::Acquire)
    }

    /// Reads whole sectors, from number `first`.
    pub fn read(&self, first: u64, sectors: &mut [u8]) -> io::Result<()> {
        if !self.is_behind() {
            return self.file.read(first * SECTOR_BYTES as u64, sectors);
        }
        for (number, sector) in (first..).zip(sectors.as_chunks_mut().0) {
            let queued = self.deferred.lock().sectors.get(&number).copied();
            match queued {
                Some(queued) => *sector = queued,
                None => self.file.read(number * SECTOR_BYTES as u64, sector)?,
            }
        }
        Ok(())
    }

    pub fn change(&self, change: FileChange) -> io::Result<()> {
        let mut deferred = self.deferred.lock();
        if self.is_behind() || !self.apply(&change)? {
            if let FileChange::Write(first, sectors) = &change {
                deferred.sectors.extend((*first..).zip(sectors.as_chunks().0.iter().copied()));
            }
            deferred.queue.push_back(change);
            self.is_behind.store(true, Ordering::Release);
        }
        Ok(())
    }

    /// Applies as much of the queue as there is room for, and returns whether that was all.
    pub fn catch_up(&self) -> io::Result<bool> {
        if self.is_frozen {
            return Ok(false);
        }
        let mut deferred = self.deferred.lock();
        while let Some(change) = deferred.queue.front() {
            if !self.apply(change)? {
                return Ok(false);
            }
            deferred.queue.pop_front();
        }
        *deferred = Deferred::default();
        self.is_behind.store(false, Ordering::Release);
        Ok(true)
    }

    /// Only a write can be tried again: after a failed sync the file's contents are unknown.
    fn apply(&self, change: &FileChange) -> io::Result<bool> {
        match change {
            FileChange::Write(first, sectors) => {
                unless_full(self.file.write(first * SECTOR_BYTES as u64, sectors))
            }
            FileChange::Resize(length) => resize(&self.file, *length).map(|()| true),
            FileChange::Sync => self.file.sync().map(|()| true),
        }
    }
}
