//! A connection's *window*: shared memory that the proxy fills, and from which the process that asked copies.
//!
//! The two never use the window at the same time. The proxy writes it only between a request and its reply, and the
//! other process reads it only after the reply.

use std::os::fd::OwnedFd;
use std::ptr::NonNull;

use rustix::fs::MemfdFlags;
use rustix::io::{Errno, Result};
use rustix::mm::{Advice, MapFlags, ProtFlags};

/// The longest read. Only the pages that have been used take memory.
pub const WINDOW_BYTES: usize = 16 << 20;

pub struct Window(NonNull<u8>);

// SAFETY: the mapping belongs to the window, and to no thread.
unsafe impl Send for Window {}
// SAFETY: a shared reference gives no access to the mapping.
unsafe impl Sync for Window {}

impl Window {
    /// Also returns the descriptor by which the other process maps it.
    pub fn create() -> Result<(Self, OwnedFd)> {
        let memory = rustix::fs::memfd_create("catena-window", MemfdFlags::CLOEXEC)?;
        rustix::fs::ftruncate(&memory, WINDOW_BYTES as u64)?;
        Ok((Self::map(&memory)?, memory))
    }

    /// A forked child does not inherit the mapping.
    pub fn map(memory: &OwnedFd) -> Result<Self> {
        let (anywhere, access) = (std::ptr::null_mut(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the kernel chooses the address, so the mapping replaces nothing.
        let start = unsafe { rustix::mm::mmap(anywhere, WINDOW_BYTES, access, MapFlags::SHARED, memory, 0)? };
        let window = Self(NonNull::new(start.cast()).ok_or(Errno::NOMEM)?);
        // SAFETY: the range is this mapping, and a forked child never uses or drops what it inherits.
        unsafe { rustix::mm::madvise(start, WINDOW_BYTES, Advice::LinuxDontFork)? };
        Ok(window)
    }

    pub fn bytes(&mut self) -> &mut [u8] {
        // SAFETY: the mapping is this long, and the other process is not using it (see the module's header).
        unsafe { std::slice::from_raw_parts_mut(self.0.as_ptr(), WINDOW_BYTES) }
    }
}

impl Drop for Window {
    fn drop(&mut self) {
        // SAFETY: this is the mapping that `map` made, and nothing borrows it any more.
        let _ = unsafe { rustix::mm::munmap(self.0.as_ptr().cast(), WINDOW_BYTES) };
    }
}
