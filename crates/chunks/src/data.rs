//! The files that hold chunks' bytes, behind one space of addresses.
//!
//! Writes are direct, where the host's file system allows it, but for small new chunks and those that are
//! [welcome](crate::welcome) in the page cache. A direct write fails if a neighbour dirties a large folio that both touch. So a buffered write
//! goes only where nothing is cached, and the folios that it makes then lie wholly within it.

use std::collections::BTreeMap;
use std::fs::File;
use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{io, mem};

use bytes::Bytes;
use catena_types::{Buffer, Payload};
use parking_lot::{Mutex, RwLock};
use rustix::fs::{Advice, fadvise};

use crate::carried::Piece;
use crate::directory::{DATA_PREFIX, Directory, data_file_number};
use crate::disk::{DiskFile, unless_full};
use crate::hot::{Heat, Kept, slabs};
use crate::queue::{Class, Queue};
use crate::record::{Extent, Record};
use crate::residence::{is_cached, vacate};
use crate::runs::{Run, length, whole_units};
use crate::throttle::Throttle;
use crate::welcome::Welcome;
use crate::{Error, Result};

pub const FILE_BYTES: u64 = 1 << 40;
/// Addresses leave a gap after each file, so that no run ever spans two.
pub const FILE_STRIDE: u64 = 2 * FILE_BYTES;
pub const FILE_COUNT: u64 = 1024;
/// The kernel cuts each request to read ahead at a limit that is seldom below this.
const PREFETCH_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    Cache,
    Device,
}

/// Where a write's bytes are to stay, besides the device.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stay {
    Nowhere,
    Cached,
    Hot,
}

struct DataFile {
    cached: DiskFile,
    direct: DiskFile,
}

pub struct Data {
    files: RwLock<BTreeMap<u64, Arc<DataFile>>>,
    /// The bytes written to each file since it was last synced.
    unsynced: Mutex<BTreeMap<u64, u64>>,
    /// Held until the outcome is known: the kernel reports a failed write-back to only one of those who sync.
    sync_has_failed: Mutex<bool>,
    synced_bytes: AtomicU64,
    pub queue: Queue,
    pub throttle: Throttle,
    pub heat: Mutex<Heat>,
    pub kept: Mutex<Kept>,
    pub welcome: Mutex<Welcome>,
    /// Held while bytes are read in order to be kept, so that a crowd reads them once, and a write finds
    /// at most one of its reads ahead of it at the device.
    loading: Mutex<()>,
}

impl Data {
    pub fn open(directory: &Directory, obeys_throttle: bool) -> Result<Self> {
        let throttle = Throttle::new(obeys_throttle.then(|| directory.path()));
        let data = Self {
            files: RwLock::default(),
            unsynced: Mutex::default(),
            sync_has_failed: Mutex::default(),
            synced_bytes: 0.into(),
            queue: Queue::default(),
            throttle,
            heat: Mutex::default(),
            kept: Mutex::default(),
            welcome: Mutex::default(),
            loading: Mutex::default(),
        };
        for name in directory.names()? {
            if let Some(number) = data_file_number(&name) {
                data.adopt(number, directory.open(&name)?)?;
            }
        }
        Ok(data)
    }

    fn adopt(&self, number: u64, cached: DiskFile) -> io::Result<()> {
        // What follows a chunk in the file is another chunk, so the kernel's own read-ahead is all waste.
        let _ = fadvise(cached.handle(), 0, None, Advice::Random);
        let file = DataFile { direct: cached.uncached()?, cached };
        self.files.write().insert(number, Arc::new(file));
        Ok(())
    }

    pub fn file_lengths(&self) -> io::Result<BTreeMap<u64, u64>> {
        self.files.read().iter().map(|(&number, file)| Ok((number, file.cached.length()?))).collect()
    }

    /// Returns false if the host has no room. One caller at a time.
    pub fn allocate(&self, directory: &Directory, run: &Run) -> Result<bool> {
        let number = run.start / FILE_STRIDE;
        if !self.files.read().contains_key(&number) {
            self.adopt(number, directory.create(&format!("{DATA_PREFIX}{number}"))?)?;
        }
        let (file, offset) = self.locate(run.start);
        Ok(unless_full(file.cached.allocate(offset..offset + length(run)))?)
    }

    pub fn punch(&self, run: &Run) -> io::Result<()> {
        let (file, offset) = self.locate(run.start);
        file.cached.punch(offset..offset + length(run))
    }

    /// Spreads page-aligned `bytes` over `runs`. They are durable after the next `sync`.
    pub fn write(&self, runs: &[Run], mut bytes: &[u8], stay: Stay) -> io::Result<()> {
        let _transfer = self.throttle.admit_write(bytes.len() as u64);
        for run in runs {
            let (file, offset) = self.locate(run.start);
            let piece;
            (piece, bytes) = bytes.split_at(length(run) as usize);
            let is_buffered =
                stay == Stay::Cached && vacate(file.cached.handle(), offset..offset + length(run));
            if is_buffered { &file.cached } else { &file.direct }.write(offset, piece)?;
            *self.unsynced.lock().entry(run.start / FILE_STRIDE).or_default() += length(run);
            let slabs = if stay == Stay::Hot { slabs(run.start, piece) } else { Vec::new() };
            let mut kept = self.kept.lock();
            kept.forget(run);
            kept.keep(slabs);
        }
        Ok(())
    }

    /// Durably writes again what the log carried.
    pub fn restore(&self, pieces: &[Piece]) -> Result<()> {
        for Piece { address, bytes } in pieces {
            self.check_file_of(*address)?;
            let run = *address..address + bytes.len() as u64;
            self.write(&[run], &Buffer::copy_of(bytes), Stay::Nowhere)?;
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
            self.synced_bytes.fetch_add(bytes, Relaxed);
        }
        *has_failed = false;
        Ok(())
    }

    /// A write counts once it is synced: until then it may only have reached a cache.
    pub fn moved_bytes(&self) -> u64 {
        self.synced_bytes.load(Relaxed) + self.throttle.read_bytes()
    }

    /// Reads and verifies whole blocks of a chunk.
    pub fn read(&self, record: &Record, range: Range<u32>, source: Source) -> Result<Payload> {
        let _transfer = self.throttle.admit_read(stored_bytes(record, range.clone()));
        let mut buffer = Buffer::new(whole_units(range.end - range.start) as usize);
        let mut filled = 0;
        for extent in record.extents_in(range.clone()) {
            let start = (extent.offset - range.start) as usize;
            buffer[filled..start].fill(0);
            let (file, offset) = self.locate(extent.address);
            let file = if source == Source::Cache { &file.cached } else { &file.direct };
            file.read(offset, &mut buffer[start..][..whole_units(extent.length) as usize]).map_err(
                |error| {
                    tracing::debug!(%error, "a chunk cannot be read");
                    Error::Corrupt
                },
            )?;
            filled = start + extent.length as usize;
        }
        buffer.truncate(range.len());
        buffer[filled..].fill(0);
        Payload::verify(range.start, buffer.freeze(), &record.checksums_in(range)).map_err(|_| Error::Corrupt)
    }

    /// The file that holds `extent`, and its offset there.
    pub fn place_of(&self, extent: Extent) -> (Arc<File>, u64) {
        let (file, offset) = self.locate(extent.address);
        (file.cached.handle_to_read(offset..offset + u64::from(extent.length)), offset)
    }

    /// Whether all of `extent` is in the page cache.
    pub fn is_cached(&self, extent: Extent) -> bool {
        let (file, offset) = self.locate(extent.address);
        is_cached(file.cached.handle(), offset..offset + u64::from(extent.length))
    }

    /// Starts to read `extent`: left to itself, `sendfile` would fetch it one pipeful at a time.
    pub fn prefetch(&self, extent: Extent) {
        let (file, offset) = self.locate(extent.address);
        let end = offset + u64::from(extent.length);
        for start in (offset..end).step_by(PREFETCH_BYTES as usize) {
            let bytes = NonZeroU64::new(PREFETCH_BYTES.min(end - start));
            let _ = fadvise(file.cached.handle(), start, bytes, Advice::WillNeed);
        }
    }

    /// The bytes of a pinned extent of a hot chunk, in order and unverified.
    pub fn recall(&self, extent: Extent) -> io::Result<Vec<Bytes>> {
        let (mut rest, mut parts) = (extent.address..extent.address + u64::from(extent.length), Vec::new());
        while !rest.is_empty() {
            let found = self.kept.lock().find(rest.clone());
            let part = found.or_else(|_| self.load(rest.clone()))?;
            rest.start += part.len() as u64;
            parts.push(part);
        }
        Ok(parts)
    }

    /// The first of the bytes in `run`.
    fn load(&self, run: Run) -> io::Result<Bytes> {
        let _loading = self.loading.lock();
        let found = self.kept.lock().find(run);
        found.or_else(|missing| {
            let _permit = self.queue.enter(Class::Read, length(&missing));
            let _transfer = self.throttle.admit_read(length(&missing));
            let (file, offset) = self.locate(missing.start);
            let mut buffer = Buffer::new(length(&missing) as usize);
            file.cached.read(offset, &mut buffer)?;
            let slabs = slabs(missing.start, &buffer);
            self.kept.lock().keep(slabs);
            Ok(buffer.freeze())
        })
    }

    /// Lets a record from the index through only if its bytes are in files that exist.
    pub fn vouch_for(&self, record: Arc<Record>) -> Result<Arc<Record>> {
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
        (file.expect("used and spare addresses lie in open files"), address % FILE_STRIDE)
    }
}

pub fn stored_bytes(record: &Record, range: Range<u32>) -> u64 {
    record.extents_in(range).map(|extent| u64::from(extent.length)).sum()
}
