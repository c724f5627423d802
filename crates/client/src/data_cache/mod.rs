//! The host's cache of file bytes, which also reads ahead. All handles of a client share it.
//!
//! It holds only files in the *cached* mode, which nobody can change while this client's lease lasts. Its bytes are
//! indexed by the lease that they were fetched with, and are dropped when that lease ends. The cache itself never
//! decides that bytes are current: [`crate::read`] checks the lease after it has them, whether they came from here or
//! from a server. A host that was paused past its lease therefore returns nothing stale.
//!
//! A read passes through four parts:
//!
//! 1. [`pattern`] says how much further the reader is likely to go.
//! 2. [`plan`] finds the extents that hold the read, and adds those that are missing and those to fetch ahead.
//! 3. The reader fetches the [`extent`]s that no other thread is fetching, and waits for the rest.
//! 4. [`store`] keeps or frees each extent that has been read to its end.

mod extent;
mod pattern;
mod plan;
mod read;
mod store;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;

use catena_os::Mutex;
use catena_types::{Buffer, Moment};
use catena_wire::ThreadPool;

use self::pattern::{FilePattern, HostPattern, Read};
use self::plan::{Plan, Planner};
use self::store::{LeaseId, Retention, Store};
use crate::Handle;

const PREFETCH_THREADS: usize = 32;
const GROWTH_THREADS: usize = 4;
/// From this size on, copying a read out of the cache costs more than keeping it is likely to save.
const MIN_UNCOPIED_BYTES: u64 = 512 << 10;

/// Where a read comes from, which decides whether its bytes are cached. Every kind is served from the cache and is read
/// ahead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadKind {
    /// An ordinary read. Its bytes are kept if there is room.
    Buffered,
    /// A read with `O_DIRECT`, which asks not to be cached.
    Direct,
    /// The kernel's page cache. Its bytes are kept here too, because the kernel drops a file's pages at every `mmap`.
    PageCache,
}

/// A read of a file in the cached mode.
pub(crate) struct CachedRead {
    pub handle: Handle,
    /// Not empty, and within the file.
    pub range: Range<u64>,
    pub read_kind: ReadKind,
    /// The caller has a buffer of its own, into which it must copy what the cache returns.
    pub is_copied: bool,
}

pub(crate) struct DataCache {
    /// Locked after an inode's state, never before.
    shared: Mutex<(Store, HostPattern)>,
    prefetchers: Arc<ThreadPool>,
    /// Threads that fault in new memory while the cache grows.
    growers: Arc<ThreadPool>,
}

/// The cache's part of an inode's state.
#[derive(Default)]
pub(crate) struct FileData {
    lease: Option<Leased>,
    pattern: FilePattern,
}

/// Owns the extents that were fetched under one lease, and removes them when it is dropped.
struct Leased {
    cache: Arc<DataCache>,
    id: LeaseId,
    lease_generation: u64,
}

impl Drop for Leased {
    fn drop(&mut self) {
        self.cache.with(|store, _| store.end_lease(self.id));
    }
}

impl FileData {
    /// Frees the file's bytes. Call it when the file's mode ends.
    pub fn clear(&mut self) {
        self.lease = None;
    }

    fn lease_id(&mut self, cache: &Arc<DataCache>, lease_generation: u64) -> LeaseId {
        self.lease.take_if(|lease| lease.lease_generation != lease_generation);
        let begin = || Leased {
            cache: cache.clone(),
            id: cache.with(|store, _| store.begin_lease()),
            lease_generation,
        };
        self.lease.get_or_insert_with(begin).id
    }
}

impl DataCache {
    pub fn new(read_ahead_bytes: usize, cache_bytes: usize) -> Arc<Self> {
        let store = Store::new(read_ahead_bytes, cache_bytes);
        Arc::new(Self {
            shared: Mutex::new((store, HostPattern::default())),
            prefetchers: ThreadPool::new("prefetcher", PREFETCH_THREADS),
            growers: ThreadPool::new("cache growth", GROWTH_THREADS),
        })
    }

    /// Bytes that have been read and kept, and bytes that have been fetched ahead and not yet read.
    pub fn used_bytes(&self) -> (usize, usize) {
        self.with(|store, _| (store.kept_bytes(), store.unread_bytes()))
    }

    /// Adds threads in place of those that wait for a chain that is down.
    pub fn grow_for_stuck_jobs(&self) {
        self.prefetchers.grow_for_stuck_jobs(PREFETCH_THREADS);
    }

    pub fn expire_unread(self: &Arc<Self>, now: Moment) {
        self.keep(|store| store.expire_unread(now));
    }

    /// Makes a change that may keep extents, and has new memory faulted in to replace their buffers.
    fn keep(self: &Arc<Self>, change: impl FnOnce(&mut Store)) {
        let growth = self.with(|store, _| {
            change(store);
            std::mem::take(&mut store.growth)
        });
        for bytes in growth {
            let cache = self.clone();
            self.growers.run(move || {
                Buffer::prefault_into_pool(bytes);
                cache.with(|store, _| store.record_grown(bytes));
            });
        }
    }

    /// Records the lengths of the file's idle runs, and of the runs of a handle that is being `closed`.
    pub fn record_finished_runs(&self, file: &mut FileData, closed: Option<Handle>, now: Moment) {
        self.with(|_, host| file.pattern.record_finished(closed, now, host));
    }

    fn plan(
        &self,
        pattern: &mut FilePattern,
        lease: LeaseId,
        wanted: &CachedRead,
        read: &Read,
    ) -> (Plan, Retention) {
        self.with(|store, host| {
            let prediction = pattern.observe(read, host);
            let retention = match wanted.read_kind {
                ReadKind::Direct => Retention::Never,
                _ if prediction.is_followed => Retention::Urgent,
                _ if prediction.repeats_a_load => Retention::IfRoom,
                _ if catena_types::knob(6) => Retention::Never,
                _ => Retention::IfCheap,
            };
            let is_large_copy = wanted.is_copied && read.range.end - read.range.start >= MIN_UNCOPIED_BYTES;
            let may_bypass = retention == Retention::Never || is_large_copy;
            (Planner { store, lease, read, prediction: &prediction }.plan(pattern, may_bypass), retention)
        })
    }

    /// Frees removed extents only after the lock has been released.
    fn with<T>(&self, change: impl FnOnce(&mut Store, &mut HostPattern) -> T) -> T {
        let mut shared = self.shared.lock();
        let (store, host) = &mut *shared;
        let outcome = change(store, host);
        let _garbage = std::mem::take(&mut store.garbage);
        drop(shared);
        outcome
    }
}
