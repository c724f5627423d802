//! Counts what programs read through the library and through FUSE, and why the library was refused.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use catena_monitor::Encoder;

pub static LIBRARY_BYTES: AtomicU64 = AtomicU64::new(0);
pub static FUSE_BYTES: AtomicU64 = AtomicU64::new(0);
static REFUSALS: [AtomicU64; REASONS.len()] = [const { AtomicU64::new(0) }; _];

/// In the order of [`Refusal`].
const REASONS: [&str; 5] =
    ["file_has_writer", "read_failed", "too_many_windows", "cannot_share_memory", "other_user"];

/// Why the library has had to leave a call to FUSE.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    FileHasWriter,
    ReadFailed,
    TooManyWindows,
    CannotShareMemory,
    OtherUser,
}

impl Refusal {
    /// Returns the error for the library.
    pub fn count(self) -> rustix::io::Errno {
        REFUSALS[self as usize].fetch_add(1, Relaxed);
        rustix::io::Errno::BUSY
    }
}

#[rustfmt::skip]
pub fn measure(encoder: &mut Encoder) {
    for (path, bytes) in [("library", &LIBRARY_BYTES), ("fuse", &FUSE_BYTES)] {
        encoder.counter("catena_mount_served_bytes_total", &[("path", &path)], bytes.load(Relaxed), "Given to programs' read calls: through the library of `catena run`, or through FUSE.");
    }
    for (reason, count) in REASONS.iter().zip(&REFUSALS) {
        encoder.counter("catena_mount_library_refusals_total", &[("reason", reason)], count.load(Relaxed), "Requests of that library which were refused, so that it used FUSE.");
    }
}
