//! Makes the kernel apply a node's present attributes. See [`crate::fuse::settle`].

use std::time::Duration;

use catena_client::{Attributes, Kind};
use rustix::io::Result;

use super::{Adapter, encode};
use crate::fuse::abi::{Attr, AttrOut, InHeader, opcode};
use crate::fuse::own_calls::is_opening;
use crate::kernel::nodes::ROOT_NODE;

impl Adapter {
    /// `None` unless the request comes from one of the mount's own calls. Those must not wait for the cluster.
    pub(super) fn answer_own_call(&self, request: InHeader) -> Option<Result<Vec<u8>>> {
        if (request.opcode, request.node) == (opcode::GETATTR, ROOT_NODE) && is_opening(request.pid) {
            // The kernel now uses nothing of the reply but its kind, and root needs no permission.
            self.device.drop_attributes(ROOT_NODE);
            let attr = Attr { mode: Kind::Directory.mode_bits(), ..Attr::default() };
            return Some(Ok(encode(AttrOut { attr, ..AttrOut::default() })));
        }
        self.sizes.settles.serve(request)
    }

    /// Gives the kernel the mode, the owners and the count of links that `fetch` returns, which runs under the inode lock.
    /// Returns `None` if that lock was not free within `limit`.
    pub(super) fn settle(
        &self,
        node: u64,
        limit: Duration,
        fetch: impl FnOnce() -> Result<Attributes>,
    ) -> Result<Option<Attributes>> {
        let Some(lock) = self.sizes.try_lock(node, limit)? else { return Ok(None) };
        lock.measure()?;
        let found = fetch()?;
        let kept = lock.keep_size(found);
        lock.apply(kept).map(|()| Some(found))
    }
}
