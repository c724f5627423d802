//! Opens and releases [twins](crate::kernel::twins).

use catena_bypass::TWIN_FLAGS;
use catena_client::Handle;
use rustix::io::{Errno, Result};

use super::Adapter;
use crate::fuse::abi::{FOPEN_DIRECT_IO, FOPEN_NOFLUSH, FOPEN_NONSEEKABLE, InHeader, OpenOut};

impl Adapter {
    /// A thread outside the mount's PID namespace has no number by which its `open` could be recognised.
    pub(super) fn announce_twin(&self, header: InHeader, original: Handle) -> Result<()> {
        if header.pid == 0 || self.twins.contains(original) || !self.client.is_plain_reader(original) {
            return Err(Errno::BUSY);
        }
        self.twins.announce(header.pid, header.node, original);
        Ok(())
    }

    /// The library closes the descriptor at once, even if a crash has lost its announcement. That must not drop its process's
    /// locks on the file.
    pub(super) fn as_twin_if_asked(&self, header: InHeader, flags: i32, mut open: OpenOut) -> OpenOut {
        if flags as u32 & (TWIN_FLAGS | libc::O_ACCMODE as u32) == TWIN_FLAGS {
            open.open_flags |= FOPEN_NOFLUSH;
            if self.twins.add(header.pid, header.node, Handle(open.handle)) {
                open.open_flags = open.open_flags & !FOPEN_DIRECT_IO | FOPEN_NONSEEKABLE;
            }
        }
        open
    }

    /// Call as soon as a `RELEASE` has been received.
    pub fn announce_release(&self, handle: Handle) {
        self.ending_with(handle).into_iter().for_each(|ending| self.client.announce_release(ending));
    }

    pub(super) fn answer_release(&self, node: u64, handle: Handle) -> Result<()> {
        let mut outcome = Ok(());
        // Two twins may both release their original, so only the last outcome counts.
        for ending in self.ending_with(handle) {
            outcome = self.release(node, ending);
        }
        self.twins.forget(handle);
        outcome
    }

    fn ending_with(&self, released: Handle) -> Vec<Handle> {
        self.twins.close(released, self.client.has_lock(released))
    }
}
