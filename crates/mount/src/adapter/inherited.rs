//! Finishes a change in the two cases that only a takeover from the previous release can leave.
//!
//! - The file has [aliases](crate::kernel::nodes). The kernel takes each for another file, so each must be told of growth.
//! - The handle buffers writes, on a mount that must not.

use catena_client::Handle;
use rustix::io::{Errno, Result};

use super::{Adapter, ToErrno};

impl Adapter {
    /// From now on, every change is durable when it returns. Call it before the first request.
    pub fn stop_buffering(&mut self) {
        let inherited = self.client.open_handles().into_iter().filter(|(.., options)| !options.sync);
        self.handles_to_sync = Some(inherited.map(|(handle, ..)| handle).collect());
    }

    /// Whether [`Self::finish_inherited`] has anything to do.
    pub(super) fn is_inherited(&self, node: u64, handle: Handle) -> bool {
        self.must_sync(handle) || !self.nodes.inherited_aliases_of(node).is_empty()
    }

    /// Call before a write or a copy is answered.
    pub(super) fn finish_inherited(&self, node: u64, handle: Handle) -> Result<()> {
        if self.must_sync(handle) {
            self.client.sync_own_writes(handle).errno()?;
        }
        self.raise_aliases(node, &|| self.client.size(self.nodes.inode(node)))
    }

    /// Call before a truncate or an allocation is answered. A recall can be waiting for that answer, so this needs no lease.
    pub(super) fn finish_inherited_resize(&self, node: u64) -> Result<()> {
        self.raise_aliases(node, &|| Ok(self.client.published_attributes(self.nodes.inode(node))?.size))
    }

    fn must_sync(&self, handle: Handle) -> bool {
        self.handles_to_sync.as_ref().is_some_and(|handles| handles.contains(&handle))
    }

    /// The change has taken effect, so its caller must not get `EINTR`.
    fn raise_aliases(&self, node: u64, size: &dyn Fn() -> catena_client::Result<u64>) -> Result<()> {
        let raise = |alias| self.sizes.raise(alias, true, size).map_err(|_| Errno::IO);
        self.nodes.inherited_aliases_of(node).into_iter().try_for_each(raise)
    }
}
