//! Tells the kernel's page cache, or any other cache above this client, when to drop a file's pages.
//!
//! Pages are filled by reads, and a read needs a mode. So one rule suffices: **a file's pages are dropped when the
//! mode under which they were read ends**, for whatever reason. It is applied in two places:
//!
//! - [`State::end_mode`](crate::inode::State::end_mode), through which every mode ends. The one exception is an owner
//!   that steps down to a cached mode in its last commit, since no other host can write in between.
//! - [`Core::drop_pages_of_expired_sessions`], because a host that is cut off is not told that its modes have ended.
//!
//! A shared mode lets other hosts write while it lasts, so its pages are also dropped every [`SHARED_LAG_MAX`].

use std::collections::HashSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use catena_types::{InodeId, Moment};
use parking_lot::Mutex;

use crate::Client;
use crate::client::Core;
use crate::inode::State;
use crate::pool::Pool;

const THREADS: usize = 16;
const SHARED_LAG_MAX: Duration = Duration::from_secs(1);

/// Runs the callback that drops pages. It waits for reads that may be waiting for us, so nothing ever waits for it.
pub(crate) struct Invalidator {
    callback: OnceLock<Box<dyn Fn(InodeId) + Send + Sync>>,
    queued: Mutex<HashSet<InodeId>>,
    pool: Arc<Pool>,
}

impl Default for Invalidator {
    fn default() -> Self {
        Self { callback: OnceLock::new(), queued: Mutex::default(), pool: Pool::new("invalidation", THREADS) }
    }
}

impl Invalidator {
    pub fn drop_pages(self: &Arc<Self>, inode: InodeId) {
        if self.callback.get().is_none() || !self.queued.lock().insert(inode) {
            return;
        }
        let invalidator = self.clone();
        self.pool.run(move || {
            invalidator.queued.lock().remove(&inode);
            invalidator.callback.get().inspect(|callback| callback(inode));
        });
    }

    /// Dropping a dirty page waits for its write-back, which must not hold up other files.
    pub fn make_up_for_stuck_jobs(&self) {
        self.pool.make_up_for_stuck_jobs(THREADS);
    }
}

impl Client {
    /// Has `drop_pages` called when the bytes read so far from a file that is open here may become stale, on a
    /// thread that holds no locks and that nothing waits for. Only the first callback is kept.
    pub fn on_stale_pages(&self, drop_pages: impl Fn(InodeId) + Send + Sync + 'static) {
        self.core.cache.invalidator.callback.get_or_init(|| Box::new(drop_pages));
    }
}

impl State {
    pub fn drop_lagging_pages(&mut self, now: Moment) {
        if self.is_shared() && now >= self.shared.pages_dropped + SHARED_LAG_MAX {
            self.shared.pages_dropped = now;
            self.drop_pages();
        }
    }
}

impl Core {
    /// Acts once on each session lease that has run out by this host's clock.
    pub fn drop_pages_of_expired_sessions(&self) {
        for session in self.sessions().iter().filter(|session| session.take_expiry()) {
            self.cache.of(session.volume).iter().for_each(|inode| inode.state.lock().drop_pages());
        }
    }
}
