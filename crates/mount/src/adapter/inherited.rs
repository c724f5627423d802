//! Makes changes durable through the handles that were opened before a remount turned buffering off.

use catena_client::Handle;
use rustix::io::Result;

use super::{Adapter, ToErrno};

impl Adapter {
    /// From now on, every change is durable when it returns. Call it before the first request.
    pub fn stop_buffering(&mut self) {
        let inherited = self.client.open_handles().into_iter().filter(|(.., options)| !options.sync);
        self.handles_to_sync = Some(inherited.map(|(handle, ..)| handle).collect());
    }

    /// Whether [`Self::finish_inherited`] has anything to do.
    pub(super) fn must_sync(&self, handle: Handle) -> bool {
        self.handles_to_sync.as_ref().is_some_and(|handles| handles.contains(&handle))
    }

    /// Call before a write or a copy is answered.
    pub(super) fn finish_inherited(&self, handle: Handle) -> Result<()> {
        if self.must_sync(handle) { self.client.sync_own_writes(handle).errno() } else { Ok(()) }
    }
}
