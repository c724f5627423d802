//! The threads that drop a file's [pages](super::pages) from the cache above this client.

use std::collections::hash_map::Entry;
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use catena_os::collections::HashMap;
use catena_os::{Condvar, Mutex};
use catena_types::{InodeId, Moment};
use catena_wire::ThreadPool;

use crate::{Result, StalledPages, interrupt};

const THREADS: usize = 16;
/// Pages must go before their lease ends, even if the system refuses to start a thread.
const KEPT_THREADS: usize = 2;

/// Runs the callback that drops pages. Its drops are kept by number, because they can outlast a cached inode.
pub(crate) struct Invalidator {
    callback: OnceLock<Box<dyn Fn(InodeId) + Send + Sync>>,
    /// A predecessor's kernel may have pages, so no drop counts before the callback has been set.
    pub awaits_callback: AtomicBool,
    /// See [`crate::Client::on_awaited_stores`].
    pub write_back: OnceLock<Box<dyn Fn(InodeId) -> bool + Send + Sync>>,
    /// See [`crate::Client::on_early_ends_of_write_backs`].
    pub await_write_backs: OnceLock<Box<dyn Fn(InodeId) + Send + Sync>>,
    /// See [`crate::Client::on_held_write_back`].
    pub drop_other_pages: OnceLock<Box<DropOtherPages>>,
    unfinished: Mutex<HashMap<InodeId, Drops>>,
    pool: Arc<ThreadPool>,
}

type DropOtherPages = dyn Fn(InodeId, Range<u64>, StalledPages) -> bool + Send + Sync;

/// The drops of one file that have not finished.
#[derive(Default)]
struct Drops {
    count: usize,
    /// A drop is queued and has not begun, so it covers a new request too.
    is_queued: bool,
    /// The pages have outlived their lease.
    is_stale: bool,
    /// When their session was found to be running out, until that has been [reported](Invalidator::take_overdue).
    expired_at: Option<Moment>,
    finished: Arc<Condvar>,
}

impl Default for Invalidator {
    fn default() -> Self {
        Self {
            callback: OnceLock::new(),
            awaits_callback: AtomicBool::new(false),
            write_back: OnceLock::new(),
            await_write_backs: OnceLock::new(),
            drop_other_pages: OnceLock::new(),
            unfinished: Mutex::default(),
            pool: ThreadPool::new("invalidation", THREADS),
        }
    }
}

impl Invalidator {
    /// Only the first callback is kept.
    pub fn set_callback(&self, drop_pages: impl Fn(InodeId) + Send + Sync + 'static) {
        self.callback.get_or_init(|| Box::new(drop_pages));
        self.pool.keep_threads(KEPT_THREADS);
    }

    /// Call once the client has stopped.
    pub fn release_threads(&self) {
        self.pool.keep_threads(0);
    }

    /// Whether `munmap` and `sync_file_range` wait for the answers to their write-backs.
    pub fn are_write_backs_awaited(&self) -> bool {
        self.await_write_backs.get().is_none()
    }

    /// Has the modified pages written back, and drops none. Returns false if that cannot be done.
    pub fn write_back(&self, inode: InodeId) -> bool {
        self.are_write_backs_awaited() && self.write_back.get().is_some_and(|write_back| write_back(inode))
    }

    pub fn is_dropping(&self, inode: InodeId) -> bool {
        self.unfinished.lock().contains_key(&inode)
    }

    pub fn is_stale(&self, inode: InodeId) -> bool {
        self.unfinished.lock().get(&inode).is_some_and(|drops| drops.is_stale)
    }

    /// The lease has ended, so any pages that are still being dropped are stale.
    pub fn mark_stale(&self, inode: InodeId) {
        self.unfinished.lock().entry(inode).and_modify(|drops| drops.is_stale = true);
    }

    /// Call once the file's drop has begun, if its session is running out.
    pub fn mark_expired(&self, inode: InodeId) {
        self.unfinished
            .lock()
            .entry(inode)
            .and_modify(|drops| _ = drops.expired_at.get_or_insert_with(Moment::now));
    }

    /// See [`crate::Client::take_overdue_pages`].
    pub fn take_overdue(&self, limit: Duration) -> Vec<InodeId> {
        let (mut unfinished, now) = (self.unfinished.lock(), Moment::now());
        let take = |(&inode, drops): (&InodeId, &mut Drops)| {
            drops.expired_at.take_if(|at| now >= *at + limit).and(Some(inode))
        };
        unfinished.iter_mut().filter_map(take).collect()
    }

    /// One round of an interruptible wait for the file's drops. The caller tests its condition again.
    pub fn wait_for_drop(&self, inode: InodeId) -> Result<()> {
        let mut unfinished = self.unfinished.lock();
        let finished = unfinished.get(&inode).map(|drops| drops.finished.clone());
        finished.map_or(Ok(()), |finished| interrupt::wait(&finished, &mut unfinished))
    }

    pub fn drop_pages(self: &Arc<Self>, inode: InodeId, is_stale: bool) {
        let mut unfinished = self.unfinished.lock();
        let drops = unfinished.entry(inode).or_default();
        drops.is_stale |= is_stale;
        if !std::mem::replace(&mut drops.is_queued, true) {
            drops.count += 1;
            drop(unfinished);
            let invalidator = self.clone();
            self.pool.run(move || invalidator.run(inode));
        }
    }

    fn run(&self, inode: InodeId) {
        if self.awaits_callback.load(SeqCst) {
            catena_os::wait_until_set(&self.callback);
        }
        self.unfinished.lock().entry(inode).and_modify(|drops| drops.is_queued = false);
        self.callback.get().inspect(|callback| callback(inode));
        self.await_write_backs.get().inspect(|await_write_backs| await_write_backs(inode));
        if let Entry::Occupied(mut drops) = self.unfinished.lock().entry(inode) {
            drops.get_mut().count -= 1;
            if drops.get().count == 0 {
                drops.remove().finished.notify_all();
            }
        }
    }

    /// A drop can wait in the kernel, which must not hold up other files.
    pub fn grow_for_stuck_jobs(&self) {
        self.pool.grow_for_stuck_jobs(THREADS);
    }
}
