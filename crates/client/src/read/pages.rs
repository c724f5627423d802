//! Tells the kernel's page cache, or any other cache above this client, when to drop a file's pages.
//!
//! Pages are filled by reads, and a read needs a mode. So one rule suffices: **a file's pages are dropped when the
//! mode under which they were read ends**, for whatever reason. It is applied in two places:
//!
//! - [`State::end_mode`](crate::inode::State::end_mode), through which every mode ends.
//! - [`Core::drop_pages_of_expired_sessions`], because a host that is cut off is not told that its modes have ended.
//!
//! A shared mode lets other hosts write while it lasts, so its pages are also dropped every [`MAX_SHARED_LAG`].
//!
//! Nothing waits for a drop, so an `open` asks [`Client::has_current_pages`] whether it must drop the pages itself.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use catena_types::{InodeId, Moment};
use catena_wire::ThreadPool;
use catena_wire::meta::LeaseMode;
use parking_lot::Mutex;

use crate::Client;
use crate::client::Core;
use crate::inode::State;

const THREADS: usize = 16;
const MAX_SHARED_LAG: Duration = Duration::from_secs(1);

/// Runs the callback that drops pages. It waits for reads that may be waiting for us, so nothing ever waits for it.
pub(crate) struct Invalidator {
    callback: OnceLock<Box<dyn Fn(InodeId) + Send + Sync>>,
    unfinished: Mutex<HashMap<InodeId, Drops>>,
    pool: Arc<ThreadPool>,
}

/// The drops of one file that have not finished.
#[derive(Default)]
struct Drops {
    count: usize,
    /// One of them has yet to begin, and so serves a new request too.
    is_queued: bool,
}

impl Default for Invalidator {
    fn default() -> Self {
        Self {
            callback: OnceLock::new(),
            unfinished: Mutex::default(),
            pool: ThreadPool::new("invalidation", THREADS),
        }
    }
}

impl Invalidator {
    pub fn drop_pages(self: &Arc<Self>, inode: InodeId) {
        let mut unfinished = self.unfinished.lock();
        let drops = unfinished.entry(inode).or_default();
        if !std::mem::replace(&mut drops.is_queued, true) {
            drops.count += 1;
            drop(unfinished);
            let invalidator = self.clone();
            self.pool.run(move || invalidator.run(inode));
        }
    }

    fn run(&self, inode: InodeId) {
        self.unfinished.lock().entry(inode).and_modify(|drops| drops.is_queued = false);
        self.callback.get().inspect(|callback| callback(inode));
        if let Entry::Occupied(mut drops) = self.unfinished.lock().entry(inode) {
            drops.get_mut().count -= 1;
            if drops.get().count == 0 {
                drops.remove();
            }
        }
    }

    /// Dropping a dirty page waits for its write-back, which must not hold up other files.
    pub fn grow_for_stuck_jobs(&self) {
        self.pool.grow_for_stuck_jobs(THREADS);
    }
}

impl Client {
    /// Has `drop_pages` called when the [pages](Self::note_pages) of a file may become stale, on a
    /// thread that holds no locks and that nothing waits for. Only the first callback is kept.
    pub fn on_stale_pages(&self, drop_pages: impl Fn(InodeId) + Send + Sync + 'static) {
        self.core.cache.invalidator.callback.get_or_init(|| Box::new(drop_pages));
    }

    /// Call before each read whose bytes are kept as pages.
    pub fn note_pages(&self, inode: InodeId) {
        self.core.cache.get(inode).inspect(|inode| inode.state.lock().has_pages = true);
    }

    /// Whether every page of the file is sure to be current: they were all read under a cached mode that still holds.
    pub fn has_current_pages(&self, inode: InodeId) -> bool {
        self.core.cache.get(inode).is_some_and(|inode| {
            let state = inode.state.lock();
            let is_dropping = || self.core.cache.invalidator.unfinished.lock().contains_key(&inode.id);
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

impl Core {
    /// Acts once on each session lease that has run out by this host's clock.
    pub fn drop_pages_of_expired_sessions(&self) {
        for session in self.sessions().iter().filter(|session| session.take_expiry()) {
            self.cache.of(session.volume).iter().for_each(|inode| inode.state.lock().drop_pages());
        }
    }
}
