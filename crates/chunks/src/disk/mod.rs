//! The drive's files, and the space in them.
//!
//! - [`directory`] locks, identifies and formats the drive's directory. [`data`] reads and writes chunks' bytes.
//! - [`space`] allocates addresses, which it keeps as [`runs`].
//! - [`preallocate`] and [`slack`] keep the log and the index writable when the file system fills up.
//! - [`sector`] adds a checksum to each sector of the log and the index.
//! - [`faults`] and [`throttle`] make a drive fail or slow down, for tests.
//!
//! This file has the layer beneath them all. Every change to a drive's directory passes through [`Disk::apply`], so
//! that a test can record it, fail it, or lose it in a simulated crash.

pub(crate) mod data;
pub(crate) mod directory;
pub(crate) mod faults;
mod next_groups;
pub(crate) mod preallocate;
pub(crate) mod runs;
pub(crate) mod sector;
pub(crate) mod slack;
pub(crate) mod space;
pub(crate) mod throttle;

use std::fs::{self, File};
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rustix::fs::{Advice, FallocateFlags, OFlags, SeekFrom, fadvise, fallocate, seek};
use rustix::io::{Errno, retry_on_intr};

/// A device fails reads in units of this size or less, and direct reads are aligned to it.
pub const PAGE_BYTES: usize = 4096;
const PREFETCH_BYTES: usize = 1 << 20;

/// One system call that changes a drive's directory or makes it durable.
#[derive(Clone, Debug)]
pub enum Mutation<'a> {
    Create,
    Remove,
    Rename {
        to: &'a Path,
    },
    SyncDirectory,
    Write {
        file: &'a File,
        offset: u64,
        bytes: &'a [u8],
    },
    SetLength {
        file: &'a File,
        length: u64,
    },
    Allocate {
        file: &'a File,
        range: Range<u64>,
    },
    /// Allocates the first `bytes` without changing the file's length.
    Reserve {
        file: &'a File,
        bytes: u64,
    },
    Punch {
        file: &'a File,
        range: Range<u64>,
    },
    Sync {
        file: &'a File,
    },
}

/// Performs a drive's changes to the file system. Tests substitute their own implementations.
pub trait Disk: Send + Sync + std::fmt::Debug {
    fn apply(&self, path: &Path, mutation: Mutation<'_>) -> io::Result<()>;

    /// Called before each read, so that a test can fail it.
    fn admit_read(&self, _path: &Path, _range: Range<u64>) -> io::Result<()> {
        Ok(())
    }

    /// The file system's free space, for which a test may give another figure.
    fn available_bytes(&self, measured_bytes: u64) -> u64 {
        measured_bytes
    }
}

/// Makes the real system calls, and nothing else.
#[derive(Debug)]
pub struct RealDisk;

impl Disk for RealDisk {
    fn apply(&self, path: &Path, mutation: Mutation<'_>) -> io::Result<()> {
        match mutation {
            Mutation::Create => File::options().append(true).create(true).mode(0o600).open(path).map(drop),
            Mutation::Remove => fs::remove_file(path),
            Mutation::Rename { to } => fs::rename(path, to),
            Mutation::SyncDirectory => File::open(path)?.sync_all(),
            Mutation::Write { file, offset, bytes } => file.write_all_at(bytes, offset),
            Mutation::SetLength { file, length } => file.set_len(length),
            Mutation::Allocate { file, range } => advise_space(file, FallocateFlags::empty(), range),
            Mutation::Reserve { file, bytes } => advise_space(file, FallocateFlags::KEEP_SIZE, 0..bytes),
            Mutation::Punch { file, range } => {
                advise_space(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, range)
            }
            Mutation::Sync { file } => file.sync_data(),
        }
    }
}

/// A file system that cannot preallocate or punch still stores data correctly.
fn advise_space(file: &File, flags: FallocateFlags, range: Range<u64>) -> io::Result<()> {
    match retry_on_intr(|| fallocate(file, flags, range.start, range.end - range.start)) {
        Err(Errno::OPNOTSUPP) => Ok(()),
        result => Ok(result?),
    }
}

/// Turns a lack of space into `false`.
pub fn unless_full(outcome: io::Result<()>) -> io::Result<bool> {
    match outcome {
        Err(error) if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => {
            Ok(false)
        }
        outcome => outcome.map(|()| true),
    }
}

/// Adds the path to an error, and keeps its kind.
pub fn at(path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

/// An open file whose changes go through a [`Disk`], and whose errors name its path.
#[derive(Clone, Debug)]
pub struct DiskFile {
    disk: Arc<dyn Disk>,
    path: PathBuf,
    file: Arc<File>,
    /// Shared by all the files of a drive.
    read_errors: Arc<AtomicU64>,
}

impl DiskFile {
    pub fn open(
        disk: Arc<dyn Disk>,
        path: PathBuf,
        flags: OFlags,
        read_errors: Arc<AtomicU64>,
    ) -> io::Result<Self> {
        let flags = flags.bits().cast_signed();
        let file =
            File::options().read(true).write(true).custom_flags(flags).open(&path).map_err(at(&path))?;
        Ok(Self { disk, path, file: Arc::new(file), read_errors })
    }

    /// The same file without the page cache, where the file system allows that.
    pub fn uncached(&self) -> io::Result<Self> {
        match Self::open(self.disk.clone(), self.path.clone(), OFlags::DIRECT, self.read_errors.clone()) {
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(self.clone()),
            result => result,
        }
    }

    pub fn noatime(&self) -> io::Result<Self> {
        Self::open(self.disk.clone(), self.path.clone(), OFlags::DIRECT | OFlags::NOATIME, self.read_errors.clone()).or_else(|_| self.uncached())
    }

    pub fn handle(&self) -> &Arc<File> {
        &self.file
    }

    /// Drops the range from the page cache, and says whether it is then whole pages of which none is cached.
    ///
    /// A direct write fails if a neighbour dirties a large folio that both touch. So a buffered write beside direct
    /// ones may go only where this returns true: the folios that it makes then lie wholly within its own range.
    pub fn drop_pages(&self, range: Range<u64>) -> bool {
        /// `cachestat(2)`, since Linux 6.5, has this number on every architecture that we run on.
        const CACHESTAT: libc::c_long = 451;
        let (span, mut page_counts) = ([range.start, range.end - range.start], [0u64; 5]);
        let _ = fadvise(&self.file, span[0], NonZeroU64::new(span[1]), Advice::DontNeed);
        // SAFETY: the two arrays have the layouts of `cachestat_range` and `cachestat`, and outlive the call.
        let outcome = unsafe {
            libc::syscall(CACHESTAT, self.file.as_raw_fd(), &raw const span, &raw mut page_counts, 0)
        };
        let is_whole_pages = (range.start | range.end).is_multiple_of(rustix::param::page_size() as u64);
        is_whole_pages && outcome == 0 && page_counts[0] == 0
    }

    pub fn length(&self) -> io::Result<u64> {
        Ok(self.file.metadata().map_err(at(&self.path))?.len())
    }

    pub fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.counting_errors(offset, bytes.len(), || self.file.read_exact_at(bytes, offset))
    }

    /// Returns fewer bytes than asked for at the end of the file.
    pub fn read_some(&self, offset: u64, bytes: &mut [u8]) -> io::Result<usize> {
        self.counting_errors(offset, bytes.len(), || self.file.read_at(bytes, offset))
    }

    /// Like [`Self::read_some`], but each page that cannot be read is filled with bytes that match no checksum.
    pub fn read_past_errors(&self, offset: u64, bytes: &mut [u8]) -> io::Result<usize> {
        let length = self.length()?.saturating_sub(offset).min(bytes.len() as u64) as usize;
        if self.read_some(offset, bytes).is_ok_and(|read| read >= length) {
            return Ok(length);
        }
        for (start, page) in (0..length).step_by(PAGE_BYTES).zip(bytes.chunks_mut(PAGE_BYTES)) {
            if self.read_some(offset + start as u64, page).is_err() {
                page.fill(0xfe);
            }
        }
        Ok(length)
    }

    /// Reads the whole file into zeroed memory, [past errors](Self::read_past_errors). Reading its holes would fill the
    /// page cache with zeros.
    pub fn read_around_holes(&self, bytes: &mut [u8]) -> io::Result<()> {
        let mut end = 0;
        loop {
            let start = match seek(&self.file, SeekFrom::Data(end)) {
                Err(Errno::NXIO) => return Ok(()),
                start => start?,
            };
            end = seek(&self.file, SeekFrom::Hole(start))?;
            let part = bytes.get_mut(start as usize..end as usize).ok_or(io::ErrorKind::InvalidData)?;
            self.read_past_errors(start, part)?;
        }
    }

    /// Reads the file into the page cache in order, which is much faster than reading its pages one by one. Errors are
    /// left for the reads that follow.
    pub fn prefetch(&self) {
        let (mut buffer, mut offset) = (vec![0; PREFETCH_BYTES], 0);
        while let Ok(start) = seek(&self.file, SeekFrom::Data(offset)) {
            let _ = self.file.read_at(&mut buffer, start);
            offset = start + PREFETCH_BYTES as u64;
        }
    }

    fn counting_errors<T>(
        &self,
        offset: u64,
        length: usize,
        read: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        let outcome = self.disk.admit_read(&self.path, offset..offset + length as u64).and_then(|()| read());
        outcome.map_err(|error| {
            // A file that is too short is not the device's error.
            self.read_errors.fetch_add(error.raw_os_error().is_some().into(), Relaxed);
            at(&self.path)(error)
        })
    }

    pub fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.apply(Mutation::Write { file: &self.file, offset, bytes })
    }

    pub fn set_length(&self, length: u64) -> io::Result<()> {
        self.apply(Mutation::SetLength { file: &self.file, length })
    }

    pub fn allocate(&self, range: Range<u64>) -> io::Result<()> {
        self.apply(Mutation::Allocate { file: &self.file, range })
    }

    pub fn reserve(&self, bytes: u64) -> io::Result<()> {
        self.apply(Mutation::Reserve { file: &self.file, bytes })
    }

    /// What the file takes in the file system. For a sparse or a preallocated file, that is not its length.
    pub fn stored_bytes(&self) -> io::Result<u64> {
        Ok(self.file.metadata().map_err(at(&self.path))?.blocks() * 512)
    }

    pub fn punch(&self, range: Range<u64>) -> io::Result<()> {
        self.apply(Mutation::Punch { file: &self.file, range })
    }

    pub fn sync(&self) -> io::Result<()> {
        self.apply(Mutation::Sync { file: &self.file })
    }

    fn apply(&self, mutation: Mutation<'_>) -> io::Result<()> {
        self.disk.apply(&self.path, mutation).map_err(at(&self.path))
    }
}
