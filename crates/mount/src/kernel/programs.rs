//! The files that are being executed on this host.
//!
//! The kernel refuses to open such a file for writing. But for `O_RDONLY | O_TRUNC` it checks only after the mount has
//! truncated the file, so the call would fail with `ETXTBSY` and yet destroy the program. The mount therefore checks
//! first.

use std::collections::HashMap;

use catena_client::{Handle, InodeId};
use parking_lot::Mutex;
use rustix::io::{Errno, Result};

/// The flag that `execve` adds to its `open`.
const FMODE_EXEC: i32 = 0x20;

/// The running programs, by the number of the handle that `execve` opened.
#[derive(Default)]
pub struct Programs(Mutex<HashMap<u64, InodeId>>);

impl Programs {
    pub fn check_open(&self, inode: InodeId, flags: i32) -> Result<()> {
        let is_unchecked = flags & (libc::O_ACCMODE | libc::O_TRUNC) == libc::O_RDONLY | libc::O_TRUNC;
        if is_unchecked && self.0.lock().values().any(|&running| running == inode) {
            return Err(Errno::TXTBSY);
        }
        Ok(())
    }

    pub fn note_open(&self, inode: InodeId, flags: i32, Handle(handle): Handle) {
        if flags & FMODE_EXEC != 0 {
            self.0.lock().insert(handle, inode);
        }
    }

    pub fn note_release(&self, Handle(handle): Handle) {
        self.0.lock().remove(&handle);
    }
}
