//! Makes the kernel apply a node's present attributes. See [`crate::fuse::settle`].

use std::time::Duration;

use catena_client::{Attributes, Interrupt};
use rustix::io::Result;

use super::Adapter;
use crate::fuse::abi::{InHeader, opcode};
use crate::fuse::own_calls::is_opening;

impl Adapter {
    /// `None` unless the request comes from one of the mount's own calls. Those must not wait for the cluster.
    pub(super) fn answer_own_call(&self, request: InHeader) -> Option<Result<Vec<u8>>> {
        if is_opening(request.pid) && matches!(request.opcode, opcode::GETATTR | opcode::OPEN) {
            return Some(Ok(self.answer_own_open(request)));
        }
        self.sizes.settles.serve(request, || !Interrupt::current().is_raised())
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
