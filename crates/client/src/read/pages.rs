//! Tells the kernel's page cache, or any other cache above this client, when to drop a file's pages.
//!
//! Pages are filled by reads, and a read needs a lease mode. So one rule suffices: **a file's pages are dropped when
//! the mode under which they were read ends**, for whatever reason. It is applied in two places:
//!
//! - [`State::end_mode`](crate::inode::State::end_mode), through which every mode ends.
//! - `drop_pages_of_expired_sessions` in [`crate::maintenance`], because a partitioned host is not told
//!   that its modes have ended.
//!
//! A shared mode lets other hosts write while it lasts, so its pages are also dropped every [`MAX_SHARED_LAG`].
//!
//! Nothing waits for a drop, so an `open` asks [`Client::has_current_pages`] whether it must drop the pages itself.

use std::time::Duration;

use catena_types::{InodeId, Moment};
use catena_wire::meta::LeaseMode;

use crate::Client;
use crate::inode::State;

const MAX_SHARED_LAG: Duration = Duration::from_secs(1);

impl Client {
    /// Has `drop_pages` called when the [pages](Self::note_pages) of a file may become stale, on a
    /// thread that holds no locks and that nothing waits for. Only the first callback is kept.
    pub fn on_stale_pages(&self, drop_pages: impl Fn(InodeId) + Send + Sync + 'static) {
        self.core.inodes.invalidator.set_callback(drop_pages);
    }

    /// Call before each read whose bytes are kept as pages.
    pub fn note_pages(&self, inode: InodeId) {
        self.core.inodes.get(inode).inspect(|inode| inode.state.lock().has_pages = true);
    }

    /// Has the file's pages dropped in the background. For pages that were read through an earlier client.
    pub fn drop_pages(&self, inode: InodeId) {
        self.core.inodes.invalidator.drop_pages(inode);
    }

    /// Whether every page of the file is sure to be current: they were all read under a cached mode that still holds.
    pub fn has_current_pages(&self, inode: InodeId) -> bool {
        self.core.inodes.get(inode).is_some_and(|inode| {
            let state = inode.state.lock();
            let is_dropping = || self.core.inodes.invalidator.is_dropping(inode.id);
            state.mode == LeaseMode::Cached && inode.session.is_valid() && !is_dropping()
        })
    }
}

impl State {
    pub fn drop_lagging_pages(&mut self, now: Moment) {
        if self.is_shared() && now >= self.shared.pages_dropped + MAX_SHARED_LAG {
            self.shared.pages_dropped = now;
            self.drop_pages();
        }
    }
}
