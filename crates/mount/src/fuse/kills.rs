//! Tells whether the caller of a write has been killed.
//!
//! A fatal signal stops the kernel from pinning a buffer's pages, and the kernel then sends the pages that it has. Nothing marks
//! such a request, and it can have any size. So every write asks, and the callers' `status` files stay open to make that quick.

use std::fs::File;
use std::os::unix::fs::FileExt;

use parking_lot::Mutex;

use super::inspections::open_proc;
use super::{caller, with_deadline};

const OPEN_FILES: usize = 16;
/// Enough for a `status` file, unless its thread is in hundreds of groups.
const STATUS_BYTES: usize = 4096;

/// The `status` files of recent callers, each with its thread.
#[derive(Default)]
pub struct Kills([Mutex<Option<(u32, File)>>; OPEN_FILES]);

impl Kills {
    /// False also for a thread that is gone, which may have left an asynchronous write for another thread to wait for.
    pub fn is_killed(&self, thread: u32) -> bool {
        let mut bytes = [0; STATUS_BYTES];
        let Some(length) = self.read_status(thread, &mut bytes) else { return false };
        if length == STATUS_BYTES {
            return caller::is_dying(thread);
        }
        let status = String::from_utf8_lossy(&bytes[..length]);
        let has_exited = !caller::shows_memory(&status) && !status.contains("\nKthread:\t1");
        caller::shows_sigkill(&status)
            || (has_exited && with_deadline(move || caller::has_taken_fatal_signal(thread)) == Some(true))
    }

    fn read_status(&self, thread: u32, into: &mut [u8]) -> Option<usize> {
        let place = &self.0[thread as usize % OPEN_FILES];
        let mut read = |file: File| Some((file.read_at(into, 0).ok()?, file));
        let kept = place.lock().take().filter(|&(owner, _)| owner == thread);
        // The file of a thread that has ended cannot be read, even if another thread has its number by now.
        let (length, file) =
            kept.and_then(|(_, file)| read(file)).or_else(|| read(open_proc(thread, "status").ok()?))?;
        *place.lock() = Some((thread, file));
        Some(length)
    }
}
