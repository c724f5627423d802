//! A mapping in this process. Where a page cannot be had it gives `EFAULT`, and never `SIGBUS`.

use std::ffi::c_void;
use std::fs::File;
use std::io::{Error, Result};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::FileExt;

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::mm::{MapFlags, MsyncFlags, ProtFlags, mmap, msync, munmap};

const LENGTH: usize = 1 << 32;

/// The first 4 GiB of a file, however long the file is or becomes.
pub struct Region {
    start: *mut c_void,
    /// The kernel copies between the mapping and this file, and so turns a failed page fault into an error.
    scratch: File,
}

impl Region {
    /// A private mapping that is never stored to follows its file as a shared one does, and works before
    /// Linux 6.6.
    pub fn new(file: impl AsFd, is_writable: bool) -> Result<Self> {
        let scratch = memfd_create("mapping", MemfdFlags::CLOEXEC)?.into();
        let (protection, flags) = match is_writable {
            true => (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED),
            false => (ProtFlags::READ, MapFlags::PRIVATE),
        };
        // SAFETY: the kernel chooses the address, so no other memory is replaced.
        let start = unsafe { mmap(std::ptr::null_mut(), LENGTH, protection, flags, file, 0) }?;
        Ok(Self { start, scratch })
    }

    /// Reads the mapped bytes.
    pub fn load(&self, offset: u64, into: &mut [u8]) -> Result<()> {
        let source = self.address(offset, into.len());
        // SAFETY: the range lies within the mapping, and the kernel only reads it.
        whole(unsafe { libc::pwrite(self.scratch.as_raw_fd(), source, into.len(), 0) }, into.len())?;
        self.scratch.read_exact_at(into, 0)
    }

    /// Stores to the mapping, and calls `msync`.
    pub fn store(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.scratch.write_all_at(bytes, 0)?;
        let target = self.address(offset, bytes.len());
        // SAFETY: the range lies within the mapping, to which no reference exists.
        whole(unsafe { libc::pread(self.scratch.as_raw_fd(), target, bytes.len(), 0) }, bytes.len())?;
        // SAFETY: this is the whole mapping.
        Ok(unsafe { msync(self.start, LENGTH, MsyncFlags::SYNC) }?)
    }

    fn address(&self, offset: u64, length: usize) -> *mut c_void {
        assert!(offset + length as u64 <= LENGTH as u64);
        self.start.wrapping_byte_add(offset as usize)
    }
}

impl Drop for Region {
    fn drop(&mut self) {
        // SAFETY: this is the whole mapping, and nothing uses it afterwards.
        let _ = unsafe { munmap(self.start, LENGTH) };
    }
}

fn whole(copied: isize, length: usize) -> Result<()> {
    if copied == length as isize { Ok(()) } else { Err(Error::from_raw_os_error(libc::EFAULT)) }
}
