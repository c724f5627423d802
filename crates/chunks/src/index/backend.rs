//! Puts a checksum under every byte that the B-tree reads.
//!
//! redb checks its pages only when it repairs itself. On an ordinary read, a flipped bit gives a wrong answer or a
//! panic. Here each of its pages is spread over nine checksummed sectors, so corruption reaches redb as an I/O error.
//! So does a lost write: a page must read as it was last written or read.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use catena_types::{ChainId, checksum};
use parking_lot::Mutex;
use redb::{BackendError, StorageBackend};

use super::deferred::{DeferringFile, FileChange};
use crate::Error;
use crate::disk::preallocate::index_preallocation_bytes;
use crate::disk::sector::{self, SECTOR_BYTES};
use crate::disk::{DiskFile, unless_full};

pub const PAGE_BYTES: u64 = 4096;
const PAGE_SECTORS: u64 = 9;
const STORED_PAGE_BYTES: u64 = PAGE_SECTORS * SECTOR_BYTES as u64;
/// What one sector holds of a page. The tree's header, which it overwrites in place, fits in one.
const SHARE_BYTES: u64 = PAGE_BYTES.div_ceil(PAGE_SECTORS);
/// A small index has more preallocated than its own length calls for.
const MAX_UNTRUNCATED_BYTES: u64 = 16 << 20;

/// The index's file, as redb's storage backend.
#[derive(Debug)]
pub struct ChecksummedFile {
    file: Arc<DeferringFile>,
    /// The first read or write that failed. redb can ignore one, and then tells later calls only that something failed.
    /// Remembering a write also fails the commit.
    failure: Arc<OnceLock<Error>>,
    /// The length that the tree has asked for, in stored bytes. The file may be longer.
    length: Arc<AtomicU64>,
    known: Arc<KnownPages>,
    corrects_bits: bool,
}

/// The checksum of each page that has been written or read since the drive was opened, or else zero. Verifying the index
/// reads every page that is in use. It takes a thousandth of the index's size at most.
#[derive(Debug, Default)]
pub struct KnownPages {
    sums: Mutex<Vec<u32>>,
    /// Some pages that are in use could not be verified, so a page that is not known must not be read.
    pub is_partial: bool,
    /// For each of those pages, the first and the last chain that may have records there.
    pub damaged_chains: Vec<(ChainId, ChainId)>,
}

impl KnownPages {
    pub fn refusing_others() -> Self {
        Self { is_partial: true, ..Self::default() }
    }

    pub fn may_lack(&self, chain: ChainId) -> bool {
        self.damaged_chains.iter().any(|&(first, last)| (first..=last).contains(&chain))
    }

    /// Whether the sector must have contents, so that zeros there are damage. The first holds the tree's header.
    pub fn covers(&self, sector: u64) -> bool {
        sector == 0 || self.sums.lock().get((sector / PAGE_SECTORS) as usize).is_some_and(|&sum| sum != 0)
    }

    /// The offset in the file beyond which no page is known.
    pub fn end(&self) -> u64 {
        self.sums.lock().len() as u64 * STORED_PAGE_BYTES
    }

    fn set(&self, page: usize, sum: u32) {
        let mut sums = self.sums.lock();
        if sums.len() <= page {
            sums.resize(page + 1, 0);
        }
        sums[page] = sum;
    }

    pub fn record(&self, offset: u64, bytes: &[u8]) {
        page_checksums(offset, bytes).for_each(|(page, sum)| self.set(page, sum));
    }

    fn check_is_current(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        for (page, sum) in page_checksums(offset, bytes) {
            let known = self.sums.lock().get(page).copied().unwrap_or(0);
            if known == 0 && self.is_partial {
                let message = format!("page {page} of the index could not be verified");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            } else if known == 0 {
                self.set(page, sum);
            } else if known != sum {
                let message = format!("the disk has lost a write to page {page} of the index");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        }
        Ok(())
    }
}

impl ChecksummedFile {
    pub fn new(
        file: Arc<DeferringFile>,
        failure: Arc<OnceLock<Error>>,
        length: Arc<AtomicU64>,
        known: Arc<KnownPages>,
    ) -> Self {
        Self { file, failure, length, known, corrects_bits: false }
    }

    /// Reads past a single flipped bit. Only for a reader that verifies each page, since a correction can be wrong.
    pub fn correcting_bits(self) -> Self {
        Self { corrects_bits: true, ..self }
    }

    fn read_pages(&self, start: u64, bytes: &mut [u8]) -> io::Result<()> {
        let (mut offset, mut out) = (start, &mut *bytes);
        let Some(last_byte) = (out.len() as u64).checked_sub(1) else { return Ok(()) };
        let first = sector_of(offset);
        let mut sectors = vec![0; (sector_of(offset + last_byte) + 1 - first) as usize * SECTOR_BYTES];
        self.file.read(first, &mut sectors)?;
        for (number, sector) in (first..).zip(sectors.as_chunks_mut().0) {
            if self.corrects_bits {
                sector::correct(number, sector);
            }
            if *sector == [0; SECTOR_BYTES] {
                let message = format!("the disk has lost sector {number} of the index");
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, message));
            }
            let skip = offset % PAGE_BYTES % SHARE_BYTES;
            let length = (SHARE_BYTES - skip).min(PAGE_BYTES - offset % PAGE_BYTES).min(out.len() as u64);
            let piece;
            (piece, out) = out.split_at_mut(length as usize);
            piece.copy_from_slice(&sector::decode("index", number, sector)?[skip as usize..][..piece.len()]);
            offset += length;
        }
        self.known.check_is_current(start, bytes)
    }

    fn mutate(&self, change: FileChange) -> Result<(), BackendError> {
        if let Some(failure) = self.failure.get() {
            return Err(io::Error::other(failure.to_string()).into());
        }
        Ok(self
            .file
            .change(change)
            .inspect_err(|error| drop(self.failure.set(Error::Failed(error.to_string()))))?)
    }
}

/// Truncating a file gives up its [preallocated space](crate::disk::preallocate), which another program could take. So
/// a preallocated file is not truncated until it holds twice what it needs. The tree accepts that, as after a crash
/// before a truncation.
pub fn resize(file: &DiskFile, length: u64) -> io::Result<()> {
    let (before, stored, reserve) = (file.length()?, file.stored_bytes()?, index_preallocation_bytes(length));
    if length > before || stored < reserve {
        return file.set_length(length);
    }
    if stored > (2 * reserve).max(MAX_UNTRUNCATED_BYTES) {
        file.set_length(length)?;
        if stored > before {
            unless_full(file.reserve(reserve))?;
        }
    }
    Ok(())
}

/// The number and checksum of each whole page in `bytes`, but for the header's page, which is written in part.
fn page_checksums(offset: u64, bytes: &[u8]) -> impl Iterator<Item = (usize, u32)> {
    let pages = if offset > 0 && offset.is_multiple_of(PAGE_BYTES) { bytes } else { &[] };
    ((offset / PAGE_BYTES) as usize..)
        .zip(pages.chunks_exact(PAGE_BYTES as usize).map(|page| checksum(page).max(1)))
}

fn sector_of(offset: u64) -> u64 {
    offset / PAGE_BYTES * PAGE_SECTORS + offset % PAGE_BYTES / SHARE_BYTES
}

impl StorageBackend for ChecksummedFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.length.load(Relaxed) / STORED_PAGE_BYTES * PAGE_BYTES)
    }

    fn read(&self, start: u64, bytes: &mut [u8]) -> Result<(), BackendError> {
        let remember = |error: &io::Error| {
            _ = self.failure.set(io::Error::new(error.kind(), error.to_string()).into());
        };
        Ok(self.read_pages(start, bytes).inspect_err(remember)?)
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.known.sums.lock().truncate(length.div_ceil(PAGE_BYTES) as usize);
        let length = length.div_ceil(PAGE_BYTES) * STORED_PAGE_BYTES;
        self.mutate(FileChange::Resize(length))?;
        self.length.store(length, Relaxed);
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.mutate(FileChange::Sync)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), BackendError> {
        let whole_pages =
            offset.is_multiple_of(PAGE_BYTES) && (bytes.len() as u64).is_multiple_of(PAGE_BYTES);
        let header = offset == 0 && bytes.len() as u64 <= SHARE_BYTES;
        if !whole_pages && !header {
            return Err(io::Error::other("the index wrote part of a page").into());
        }
        let first = sector_of(offset);
        let shares = bytes.chunks(PAGE_BYTES as usize).flat_map(|page| page.chunks(SHARE_BYTES as usize));
        let mut sectors =
            Vec::with_capacity(bytes.len().div_ceil(PAGE_BYTES as usize) * STORED_PAGE_BYTES as usize);
        (first..).zip(shares).for_each(|(number, share)| sector::encode(number, share, &mut sectors));
        self.known.record(offset, bytes);
        self.mutate(FileChange::Write(first, sectors))
    }
}
