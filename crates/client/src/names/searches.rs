//! Lets a path be followed while no meta leader answers.
//!
//! Searching a directory needs only its owners and mode, which the names lease covers. Its times are covered for just a second,
//! so a call that fetches all its attributes waits for meta.

use catena_types::InodeId;
use catena_wire::meta;

use crate::client::Core;
use crate::{Attributes, Client, Result, session};

impl Client {
    /// As [`Self::getattr`]. But if that would have to wait for a meta leader, and `only_searches` says that the caller will not
    /// see them, a directory's times, size and link count may be out of date.
    pub fn getattr_on_path(
        &self,
        inode: InodeId,
        only_searches: impl FnOnce() -> bool,
    ) -> Result<Attributes> {
        if self.core.leased_directory(inode).is_none() {
            return self.getattr(inode);
        }
        match session::without_awaiting_leader(|| self.getattr(inode)) {
            Err(error) if error.is(meta::Error::NotLeader) => {
                let leased = only_searches().then(|| self.core.leased_directory(inode)).flatten();
                leased.map_or_else(|| self.getattr(inode), Ok)
            }
            outcome => outcome,
        }
    }

    /// Whether the leader of the inode's volume is known to be out of reach.
    pub fn lacks_leader(&self, inode: InodeId) -> bool {
        self.core.inodes.get(inode).is_some_and(|inode| !inode.session.is_connected())
    }

    /// Whether a lookup is likely to need no leader. This is only a hint.
    pub fn has_cached_name(&self, parent: InodeId, name: &[u8]) -> bool {
        self.last_found(parent, name).is_some() || self.core.inodes.graft(parent, name).is_some()
    }
}

impl Core {
    /// A directory whose owners and mode are known to be current.
    fn leased_directory(&self, id: InodeId) -> Option<Attributes> {
        let inode = self.inodes.get(id)?;
        let state = inode.state.lock();
        let is_leased = state.is_directory() && state.names && inode.session.is_valid();
        is_leased.then(|| Attributes::new(id, &state.attributes))
    }
}
