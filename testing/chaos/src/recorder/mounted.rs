//! A host that is a mount: plain system calls.

use std::io::IoSlice;
use std::os::fd::{AsRawFd, IntoRawFd, OwnedFd};
use std::path::PathBuf;

use catena_harness::mapping::{Mapper, Mapping};
use rustix::fs::{self, FallocateFlags, FlockOperation, OFlags};
use rustix::io::{self, Errno, ReadWriteFlags, Result};

use super::LockStyle;
use super::host::{Descriptor, Host, Status, written};
use crate::history::{Access, Flush, Kind, Mapped, Mode, Reply};

const PERMISSIONS: fs::Mode = fs::Mode::RWXU;

/// A host that makes its calls on a mount.
pub struct Mounted {
    /// The round's directory, as the mount shows it.
    pub root: PathBuf,
    /// The process for the mount's mappings.
    pub mapper: Mapper,
}

struct Opened {
    descriptor: OwnedFd,
    mode: Mode,
    mapping: Option<Mapping>,
}

impl Opened {
    /// `None` if there is no mapping. A page that fails, where a program would get `SIGBUS`, is an error. In a file that
    /// may shrink, it claims instead that the file ends before the read.
    fn load(&self, bytes: &mut [u8], offset: u64) -> Result<Option<usize>> {
        let Some(mapping) = &self.mapping else { return Ok(None) };
        let path = format!("/proc/self/fd/{}", self.descriptor.as_raw_fd());
        let reopen =
            || Ok::<_, Errno>(fs::fstat(fs::open(&path, OFlags::RDONLY, PERMISSIONS)?)?.st_size as u64);
        let size = (self.mode.mapped != Mapped::Kept).then(reopen).transpose()?;
        let size = size.filter(|_| self.mode.mapped != Mapped::ReopenedFixed);
        let length = size.map_or(bytes.len(), |size| bytes.len().min(size.saturating_sub(offset) as usize));
        match mapping.load(offset, &mut bytes[..length]) {
            Err(_) if self.mode.mapped == Mapped::ReopenedShrinking => Ok(Some(0)),
            loaded => loaded.map(|()| Some(length)).map_err(|error| errno(&error)),
        }
    }
}

fn errno(error: &std::io::Error) -> Errno {
    Errno::from_io_error(error).filter(|&errno| errno != Errno::FAULT).unwrap_or(Errno::IO)
}

impl Host for Mounted {
    fn open(&self, path: &str, mode: Mode) -> Result<Box<dyn Descriptor>> {
        let descriptor = fs::open(self.root.join(path), flags(mode), PERMISSIONS)?;
        let map = || self.mapper.map(&descriptor, mode.access != Access::Read).map_err(|error| errno(&error));
        let mapping = match (mode.mapped != Mapped::No).then(map).transpose() {
            // Before Linux 6.6 there are no shared mappings.
            Err(Errno::NODEV) if !catena_lab::kernel_is_at_least(6, 6) => None,
            mapping => mapping?,
        };
        Ok(Box::new(Opened { descriptor, mode, mapping }))
    }

    fn lstat(&self, path: &str) -> Result<Status> {
        fs::lstat(self.root.join(path)).map(status)
    }

    fn list(&self, path: &str) -> Result<Vec<String>> {
        let directory = fs::open(self.root.join(path), OFlags::DIRECTORY, PERMISSIONS)?;
        fs::Dir::new(directory)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
    }

    fn make(&self, path: &str, kind: Kind) -> Result<()> {
        let place = self.root.join(path);
        match kind {
            Kind::File => {
                fs::open(&place, OFlags::CREATE | OFlags::EXCL | OFlags::WRONLY, PERMISSIONS).map(drop)
            }
            Kind::Directory => fs::mkdir(&place, PERMISSIONS),
            Kind::Symlink => fs::symlink("nowhere", &place),
        }
    }

    fn remove(&self, path: &str, kind: Kind) -> Result<()> {
        if kind == Kind::Directory {
            fs::rmdir(self.root.join(path))
        } else {
            fs::unlink(self.root.join(path))
        }
    }

    fn link(&self, path: &str, to: &str) -> Result<()> {
        fs::link(self.root.join(path), self.root.join(to))
    }

    fn rename(&self, path: &str, to: &str) -> Result<()> {
        fs::rename(self.root.join(path), self.root.join(to))
    }

    fn chmod(&self, path: &str, permissions: u32) -> Result<()> {
        fs::chmod(self.root.join(path), fs::Mode::from_raw_mode(permissions))
    }
}

impl Descriptor for Opened {
    fn write(&self, bytes: &[u8], offset: u64) -> Result<Reply> {
        if let Some(mapping) = &self.mapping {
            return mapping.store(offset, bytes).map(|()| Reply::Done).map_err(|error| errno(&error));
        }
        io::pwrite(&self.descriptor, bytes, offset).map(|count| written(bytes, count))
    }

    fn append(&self, bytes: &[u8]) -> Result<Reply> {
        let count = match self.mode.access {
            Access::Append => io::write(&self.descriptor, bytes),
            _ => io::pwritev2(&self.descriptor, &[IoSlice::new(bytes)], 0, ReadWriteFlags::APPEND),
        };
        count.map(|count| written(bytes, count))
    }

    fn read(&self, bytes: &mut [u8], offset: u64) -> Result<usize> {
        self.load(bytes, offset)?.map_or_else(|| pread(&self.descriptor, bytes, offset), Ok)
    }

    fn stat(&self) -> Result<Status> {
        fs::fstat(&self.descriptor).map(status)
    }

    fn truncate(&self, size: u64) -> Result<()> {
        fs::ftruncate(&self.descriptor, size)
    }

    fn punch(&self, offset: u64, length: u64) -> Result<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        fs::fallocate(&self.descriptor, flags, offset, length)
    }

    fn sync(&self, data_only: bool) -> Result<()> {
        if data_only { fs::fdatasync(&self.descriptor) } else { fs::fsync(&self.descriptor) }
    }

    fn lock(&self, style: LockStyle, operation: FlockOperation) -> Result<()> {
        match style {
            LockStyle::Flock => fs::flock(&self.descriptor, operation),
            LockStyle::Fcntl => fs::fcntl_lock(&self.descriptor, operation),
        }
    }

    fn close(self: Box<Self>) -> Result<()> {
        drop(self.mapping);
        // SAFETY: the descriptor was owned, and is given up here.
        match unsafe { libc::close(self.descriptor.into_raw_fd()) } {
            0 => Ok(()),
            _ => Err(errno(&std::io::Error::last_os_error())),
        }
    }
}

fn flags(mode: Mode) -> OFlags {
    let access = match mode.access {
        Access::Read => OFlags::RDONLY,
        Access::Update => OFlags::RDWR,
        Access::Create => OFlags::RDWR | OFlags::CREATE,
        Access::Append => OFlags::WRONLY | OFlags::APPEND,
    };
    let flush = match mode.flush {
        Flush::OnRequest => 0,
        Flush::Always => libc::O_SYNC,
        Flush::DataAlways => libc::O_DSYNC,
    };
    let direct = if mode.direct { OFlags::DIRECT } else { OFlags::empty() };
    access | direct | OFlags::from_bits_retain(flush as u32)
}

fn status(stat: fs::Stat) -> Status {
    Status(stat.st_mode, stat.st_size as u64)
}

/// Goes through the C library, so that the library of `catena run` sees the call.
fn pread(file: &OwnedFd, into: &mut [u8], offset: u64) -> Result<usize> {
    // SAFETY: the call writes only to `into`.
    let count = unsafe { libc::pread(file.as_raw_fd(), into.as_mut_ptr().cast(), into.len(), offset as i64) };
    usize::try_from(count)
        .map_err(|_| Errno::from_io_error(&std::io::Error::last_os_error()).unwrap_or(Errno::IO))
}
