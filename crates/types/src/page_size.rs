//! The size of the kernel's pages: 4 KiB on x86-64, and 4, 16 or 64 KiB on ARM64.
//!
//! Code that frees parts of a mapping takes the size as a value, so that any machine can test it with large pages.

use std::ptr::NonNull;

use rustix::mm::{Advice, madvise};

/// A power of two, and no less than this machine's page size.
#[derive(Clone, Copy, Debug)]
pub struct PageSize(usize);

impl PageSize {
    /// As on NVIDIA's Grace hosts.
    pub const LARGEST: Self = Self(64 << 10);

    pub fn of_this_machine() -> Self {
        Self(rustix::param::page_size())
    }

    pub fn bytes(self) -> usize {
        self.0
    }

    /// The address at which the page that holds `address` begins.
    pub fn start_of(self, address: usize) -> usize {
        address & !(self.0 - 1)
    }

    /// Frees pages with `advice`, after which they read as zeros.
    ///
    /// # Panics
    ///
    /// Unless the range is whole pages. Linux would round the length up, and zero the bytes after the range too.
    ///
    /// # Safety
    ///
    /// The range must be mapped, and nothing may refer to its bytes.
    pub unsafe fn discard(self, start: NonNull<u8>, length: usize, advice: Advice) -> rustix::io::Result<()> {
        assert!((start.addr().get() | length).is_multiple_of(self.0), "only whole pages can be freed");
        // SAFETY: the caller has given the range up, and it shares no page with other memory.
        unsafe { madvise(start.as_ptr().cast(), length, advice) }
    }
}
