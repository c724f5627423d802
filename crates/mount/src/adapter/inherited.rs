//! Makes changes durable through the handles that were opened while the mount still buffered writes.

use std::sync::atomic::Ordering::SeqCst;

use catena_client::Handle;
use rustix::io::Result;

use super::{Adapter, ToErrno};

impl Adapter {
    /// Whether [`Self::finish_inherited`] has anything to do.
    pub(super) fn must_sync(&self, handle: Handle) -> bool {
        !self.buffers_writes.load(SeqCst) && self.client.is_buffered(handle)
    }

    /// Call before a write or a copy is answered.
    pub(super) fn finish_inherited(&self, handle: Handle) -> Result<()> {
        if self.must_sync(handle) { self.client.sync_own_writes(handle).errno() } else { Ok(()) }
    }
}
