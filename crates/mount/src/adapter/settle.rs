//! Makes the kernel apply a node's present attributes. See [`crate::fuse::settle`].

use std::time::Duration;

use catena_client::{Attributes, Kind};
use rustix::io::{Errno, Result};

use super::Adapter;
use super::attributes::attr_reply;
use crate::fuse::settle::Means;

impl Adapter {
    /// Gives the kernel the mode and the owners that `fetch` returns, which runs under the inode lock. Returns `None` if that
    /// lock was not free within `limit`.
    pub(super) fn settle(
        &self,
        node: u64,
        limit: Duration,
        fetch: impl FnOnce() -> Result<Attributes>,
    ) -> Result<Option<Attributes>> {
        let settle = self.settles.begin(node, Means::Chown)?;
        if !settle.await_request(limit)? {
            return Ok(None);
        }
        let found = fetch()?;
        let size = match found.kind {
            Kind::File => self.growth.remembered_size(found.inode, node).ok_or(Errno::IO)?,
            _ => found.size,
        };
        settle.apply(attr_reply(Attributes { size, ..found })).map(|()| Some(found))
    }
}
