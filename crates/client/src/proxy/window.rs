//! A connection's *window*: shared memory that the proxy fills, and from which the process that asked copies.
//!
//! The two never use the window at the same time. The proxy writes it only between a request and its reply, and the
//! other process reads it only after the reply.

use std::os::fd::OwnedFd;
use std::ptr::NonNull;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use rustix::fs::MemfdFlags;
use rustix::io::{Errno, Result};
use rustix::mm::{Advice, MapFlags, ProtFlags};

use crate::Borrower;

/// The longest read. Only the pages that have been used take memory.
pub const WINDOW_BYTES: usize = 16 << 20;
/// The bytes are followed by the count of revocations.
const FILE_BYTES: usize = WINDOW_BYTES + size_of::<u64>();

pub struct Window(Arc<Revocations>);

/// Keeps a window mapped, for its count of how often the proxy has revoked a loan that it made on this connection.
pub struct Revocations(NonNull<u8>);

// SAFETY: the mapping belongs to no thread.
unsafe impl Send for Revocations {}
// SAFETY: a shared reference gives access only to the count, which is atomic.
unsafe impl Sync for Revocations {}

impl Revocations {
    pub fn count(&self) -> u64 {
        self.word().load(SeqCst)
    }

    fn word(&self) -> &AtomicU64 {
        // SAFETY: the word is aligned and inside the mapping, and is used only in this way.
        unsafe { AtomicU64::from_ptr(self.0.as_ptr().add(WINDOW_BYTES).cast()) }
    }
}

impl Borrower for Revocations {
    fn revoke(&self) {
        self.word().fetch_add(1, SeqCst);
    }
}

impl Window {
    /// Also returns the descriptor by which the other process maps it.
    pub fn create() -> Result<(Self, OwnedFd)> {
        let memory = rustix::fs::memfd_create("catena-window", MemfdFlags::CLOEXEC)?;
        rustix::fs::ftruncate(&memory, FILE_BYTES as u64)?;
        Ok((Self::map(&memory)?, memory))
    }

    /// A forked child does not inherit the mapping.
    pub fn map(memory: &OwnedFd) -> Result<Self> {
        let (anywhere, access) = (std::ptr::null_mut(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the kernel chooses the address, so the mapping replaces nothing.
        let start = unsafe { rustix::mm::mmap(anywhere, FILE_BYTES, access, MapFlags::SHARED, memory, 0)? };
        let window = Self(Arc::new(Revocations(NonNull::new(start.cast()).ok_or(Errno::NOMEM)?)));
        // SAFETY: the range is this mapping, and a forked child never uses or drops what it inherits.
        unsafe { rustix::mm::madvise(start, FILE_BYTES, Advice::LinuxDontFork)? };
        Ok(window)
    }

    pub fn revocations(&self) -> &Arc<Revocations> {
        &self.0
    }

    pub fn bytes(&mut self) -> &mut [u8] {
        // SAFETY: the mapping is this long, and the other process is not using it (see the module's header).
        unsafe { std::slice::from_raw_parts_mut(self.0.0.as_ptr(), WINDOW_BYTES) }
    }
}

impl Drop for Window {
    /// The other process keeps its mapping, and nothing could revoke its loans later.
    fn drop(&mut self) {
        self.0.revoke();
    }
}

impl Drop for Revocations {
    fn drop(&mut self) {
        // SAFETY: this is the mapping that `map` made, and nothing borrows it any more.
        let _ = unsafe { rustix::mm::munmap(self.0.as_ptr().cast(), FILE_BYTES) };
    }
}
