//! The files that hold chunks' bytes, behind one space of addresses.
//!
//! Reads and writes use direct I/O, where the file system allows it. The exception is a write that is small enough to
//! be copied into the log as inline data: it is buffered, so that its writer does not wait for the device twice.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{io, mem};

use catena_types::{BLOCK_BYTES, Buffer, ChunkId, Payload};
use parking_lot::{Mutex, RwLock};
use rustix::fs::{Advice, fadvise};

use super::directory::{DATA_PREFIX, Directory, data_file_number};
use super::runs::{Run, length, whole_units};
use super::throttle::Throttle;
use crate::cache::{BlockInfo, DriveCache};
use crate::disk::{DiskFile, unless_full};
use crate::log::inline::Piece;
use crate::queue::Queue;
use crate::reader::BufferBudget;
use crate::record::Record;
use crate::{Error, Options, Result};

pub const FILE_BYTES: u64 = 1 << 40;
/// Addresses leave a gap after each file, so that no run ever spans two.
pub const FILE_STRIDE: u64 = 2 * FILE_BYTES;
pub const FILE_COUNT: u64 = 1024;

/// How a write reaches the device.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WriteMode {
    Direct,
    Buffered,
}

struct DataFile {
    cached: DiskFile,
    direct: DiskFile,
    noatime: DiskFile,
}

/// One drive's data files, with the queue, the cache and the buffers through which they are accessed.
pub struct Data {
    files: RwLock<BTreeMap<u64, Arc<DataFile>>>,
    /// The bytes written to each file since it was last synced.
    unsynced: Mutex<BTreeMap<u64, u64>>,
    /// Held until the outcome is known: the kernel reports a failed write-back to only one caller of `fdatasync`.
    sync_has_failed: Mutex<bool>,
    moved_bytes: AtomicU64,
    pub queue: Queue,
    pub throttle: Throttle,
    pub cache: DriveCache,
    pub read_buffers: BufferBudget,
}

impl Data {
    pub fn open(directory: &Directory, options: &Options) -> Result<Self> {
        let throttle = Throttle::new(options.inject_faults.then(|| directory.path()));
        let data = Self {
            files: RwLock::default(),
            unsynced: Mutex::default(),
            sync_has_failed: Mutex::default(),
            moved_bytes: 0.into(),
            queue: Queue::default(),
            throttle,
            cache: options.cache.add_drive(),
            read_buffers: BufferBudget::default(),
        };
        for name in directory.names()? {
            if let Some(number) = data_file_number(&name) {
                data.add_file(number, directory.open(&name)?)?;
            }
        }
        Ok(data)
    }

    fn add_file(&self, number: u64, cached: DiskFile) -> io::Result<()> {
        // For file systems without direct I/O. What follows a chunk is another chunk, so read-ahead is all waste.
        let _ = fadvise(cached.handle(), 0, None, Advice::Random);
        let file = DataFile { noatime: cached.noatime()?, direct: cached.uncached()?, cached };
        self.files.write().insert(number, Arc::new(file));
        Ok(())
    }

    pub fn file_lengths(&self) -> io::Result<BTreeMap<u64, u64>> {
        self.files.read().iter().map(|(&number, file)| Ok((number, file.cached.length()?))).collect()
    }

    /// Allocates `run` in the file system, and returns false if that is full. Calls must not overlap.
    pub fn allocate(&self, directory: &Directory, run: &Run) -> Result<bool> {
        let number = run.start / FILE_STRIDE;
        if !self.files.read().contains_key(&number) {
            self.add_file(number, directory.create(&format!("{DATA_PREFIX}{number}"))?)?;
        }
        let (file, offset) = self.locate(run.start);
        Ok(unless_full(file.cached.allocate(offset..offset + length(run)))?)
    }

    pub fn punch(&self, run: &Run) -> io::Result<()> {
        let (file, offset) = self.locate(run.start);
        file.cached.punch(offset..offset + length(run))
    }

    /// Spreads page-aligned `bytes` over `runs`. They are durable after the next `sync`.
    pub fn write(&self, runs: &[Run], mut bytes: &[u8], mode: WriteMode) -> io::Result<()> {
        let _transfer = self.throttle.admit(bytes.len() as u64);
        for run in runs {
            let (file, offset) = self.locate(run.start);
            let piece;
            (piece, bytes) = bytes.split_at(length(run) as usize);
            let is_buffered =
                mode == WriteMode::Buffered && file.cached.drop_pages(offset..offset + length(run));
            if is_buffered { &file.cached } else { &file.direct }.write(offset, piece)?;
            *self.unsynced.lock().entry(run.start / FILE_STRIDE).or_default() += length(run);
        }
        Ok(())
    }

    /// For recovery: writes the log's inline data to the data files again, and syncs them.
    pub fn restore(&self, pieces: &[Piece]) -> Result<()> {
        for Piece { address, bytes } in pieces {
            self.check_file_of(*address)?;
            let run = *address..address + bytes.len() as u64;
            self.write(&[run], &Buffer::copy_of(bytes), WriteMode::Direct)?;
        }
        Ok(self.sync()?)
    }

    pub fn sync(&self) -> io::Result<()> {
        let mut has_failed = self.sync_has_failed.lock();
        if mem::replace(&mut *has_failed, true) {
            return Err(io::Error::other("an earlier sync of the data files failed"));
        }
        let unsynced = mem::take(&mut *self.unsynced.lock());
        for (number, bytes) in unsynced {
            self.locate(number * FILE_STRIDE).0.cached.sync()?;
            self.moved_bytes.fetch_add(bytes, Relaxed);
        }
        *has_failed = false;
        Ok(())
    }

    /// The bytes read from or written to the device. A write counts once it is synced: until then it may only have
    /// reached a cache.
    pub fn moved_bytes(&self) -> u64 {
        self.moved_bytes.load(Relaxed)
    }

    /// Reads whole blocks of a chunk from the device, and verifies them.
    pub fn read(&self, chunk: ChunkId, record: &Record, range: Range<u32>) -> Result<Payload> {
        let mut buffer = Buffer::new(whole_units(range.end - range.start) as usize);
        self.read_unverified(chunk, record, range.clone(), &mut buffer).map_err(|error| {
            tracing::debug!(%error, "a chunk cannot be read");
            Error::Corrupt
        })?;
        buffer.truncate(range.len());
        Payload::verify(chunk, range.start, buffer.freeze(), &record.checks_in(range))
            .map_err(|_| Error::Corrupt)
    }

    /// One block of a chunk, verified, if it is in the cache.
    pub fn cached_block(&self, chunk: ChunkId, record: &Record, block: Range<u32>) -> Option<Payload> {
        let bytes = self.cache.peek(BlockInfo::of_blocks(chunk, record, block.clone()).first()?)?;
        Payload::verify(chunk, block.start, bytes.to_vec().into(), &record.checks_in(block)).ok()
    }

    /// Reads whole blocks of a chunk into the start of `buffer`, which must be page-aligned and have room for whole
    /// units. It leaves the checks to the caller, but gives filler for a block with a CRC that fails its half hash.
    pub fn read_unverified(
        &self,
        chunk: ChunkId,
        record: &Record,
        range: Range<u32>,
        buffer: &mut [u8],
    ) -> io::Result<()> {
        let _transfer = self.throttle.admit(stored_bytes(record, range.clone()));
        let mut filled = 0;
        for extent in record.extents_in(range.clone()) {
            let start = (extent.offset - range.start) as usize;
            buffer[filled..start].fill(0);
            let (file, offset) = self.locate(extent.address);
            if catena_types::knob(2) { &file.noatime } else { &file.direct }.read(offset, &mut buffer[start..][..whole_units(extent.length) as usize])?;
            self.moved_bytes.fetch_add(extent.length.into(), Relaxed);
            filled = start + extent.length as usize;
        }
        buffer[filled..range.len()].fill(0);
        if !record.half_hashes.is_empty() {
            let blocks = buffer[..range.len()].chunks_mut(BLOCK_BYTES as usize);
            for (number, block) in (range.start / BLOCK_BYTES..).zip(blocks) {
                let check = record.check(chunk, number);
                if check.fails_half_hash(block) {
                    check.fill_lost(block);
                }
            }
        }
        Ok(())
    }

    /// Returns a record from the index, or [`Error::Damaged`] if it refers to a data file that does not exist.
    pub fn validate(&self, record: Arc<Record>) -> Result<Arc<Record>> {
        record.extents.iter().try_for_each(|extent| self.check_file_of(extent.address)).map(|()| record)
    }

    fn check_file_of(&self, address: u64) -> Result<()> {
        match address / FILE_STRIDE {
            number if self.files.read().contains_key(&number) => Ok(()),
            number => Err(Error::Damaged(format!("data file {number} is missing"))),
        }
    }

    fn locate(&self, address: u64) -> (Arc<DataFile>, u64) {
        let file = self.files.read().get(&(address / FILE_STRIDE)).cloned();
        (file.expect("used and preallocated addresses lie in open files"), address % FILE_STRIDE)
    }
}

pub fn stored_bytes(record: &Record, range: Range<u32>) -> u64 {
    record.extents_in(range).map(|extent| u64::from(extent.length)).sum()
}
