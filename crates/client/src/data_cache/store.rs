//! The index of a host's extents, and the limits on their memory. Nothing here does I/O or reads a clock.
//!
//! The extents of one lease never overlap. An extent is in at most one of three queues, ordered by the time from which
//! it may be evicted:
//!
//! | Queue | Holds | Protected for |
//! |---|---|---|
//! | unread | what was fetched ahead, within the read-ahead limit | four times the age of its run |
//! | probation | what has been read once | [`PROBATION`] |
//! | reused | what has been read again later; at most three quarters of the cache | [`REUSED`] |
//!
//! When the cache is full and nothing may be evicted yet, an extent that has been read is freed instead of kept. A scan
//! of a corpus therefore replaces the cache at most once in [`PROBATION`], leaves reused data alone, and recycles most
//! of its buffers while they are still in the processor's cache. An extent in no queue is being fetched for a read in
//! progress, and counts as that read's buffer.
//!
//! While the cache grows, each buffer that it keeps must be replaced by new memory. In a virtual machine the first
//! touch of that can take 2 ms for each MiB. So background threads fault it in, and the cache grows only as fast as
//! they do, unless the bytes are known to be wanted again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use catena_types::Moment;

use super::extent::{Extent, overlap};

/// How far apart two processes may start to load a file and still share it, even if the cache is under pressure.
const PROBATION: Duration = Duration::from_secs(10);
const REUSED: Duration = Duration::from_secs(600);
/// A second read that comes sooner than this says nothing about the future: it is another rank of the same job.
const REUSE_DELAY: Duration = Duration::from_secs(1);
/// How long an extent that its run has passed over waits for reads that are out of order.
const PASSED_GRACE: Duration = Duration::from_millis(50);
/// Without pressure, unread extents get this much longer.
const UNREAD_GRACE: Duration = Duration::from_secs(5);
/// A large buffer takes up to two of the 65,530 memory mappings that Linux allows a process by default.
const MAX_LARGE_EXTENTS: usize = 20_000;
const LARGE_BYTES: usize = 256 << 10;

/// How far the cache may grow ahead of the threads that fault in its memory.
const GROWTH_BACKLOG_BYTES: usize = 64 << 20;

/// Names one file under one lease. It is never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LeaseId(pub u64);

/// A lease, and the offset at which an extent starts.
type Key = (LeaseId, u64);

/// Whether to keep an extent once it has been read.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Retention {
    #[default]
    Never,
    /// If there is room, and growing the cache will not delay a reader.
    IfCheap,
    IfRoom,
    /// Another reader is about to want it, so extents on probation make way.
    Urgent,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Unread,
    Probation,
    Reused,
}

struct Entry {
    extent: Arc<Extent>,
    /// Its queue, and when it may be evicted from there.
    queued: Option<(Stage, Moment)>,
    /// How many more bytes are expected to be read, and where they end.
    unread_bytes: u64,
    wanted_to: u64,
    /// The end of the furthest read.
    read_to: u64,
    /// What its latest reader asked for.
    retention: Retention,
}

#[derive(Default)]
struct Queue {
    order: BTreeMap<(Moment, Key), usize>,
    bytes: usize,
    large_extents: usize,
}

impl Queue {
    fn first_due(&self, by: Moment) -> Option<Key> {
        self.order.first_key_value().filter(|((due, _), _)| *due <= by).map(|((_, key), _)| *key)
    }
}

pub(super) struct Store {
    read_ahead_bytes: usize,
    cache_bytes: usize,
    entries: BTreeMap<Key, Entry>,
    queues: [Queue; 3],
    leases: u64,
    /// Removed, and to be freed by the caller once it has unlocked the store.
    pub garbage: Vec<Arc<Extent>>,
    /// The sizes of buffers to fault in. The caller takes them, and reports each to [`Self::record_grown`].
    pub growth: Vec<usize>,
    growth_backlog_bytes: usize,
}

impl Store {
    pub fn new(read_ahead_bytes: usize, cache_bytes: usize) -> Self {
        let (entries, queues, garbage, growth) = Default::default();
        Self {
            read_ahead_bytes,
            cache_bytes,
            entries,
            queues,
            leases: 0,
            garbage,
            growth,
            growth_backlog_bytes: 0,
        }
    }

    pub fn begin_lease(&mut self) -> LeaseId {
        self.leases += 1;
        LeaseId(self.leases)
    }

    pub fn end_lease(&mut self, lease: LeaseId) {
        while let Some((&key, _)) = self.entries.range((lease, 0)..=(lease, u64::MAX)).next() {
            self.remove(key);
        }
    }

    pub fn kept_bytes(&self) -> usize {
        self.queue(Stage::Probation).bytes + self.queue(Stage::Reused).bytes
    }

    pub fn unread_bytes(&self) -> usize {
        self.queue(Stage::Unread).bytes
    }

    /// The extent that holds `offset`. Otherwise, where the next one starts.
    pub fn find(&self, lease: LeaseId, offset: u64) -> Result<&Arc<Extent>, u64> {
        match self.entries.range((lease, 0)..=(lease, offset)).next_back() {
            Some((_, entry)) if offset < entry.extent.range.end => Ok(&entry.extent),
            _ => {
                let next = self.entries.range((lease, offset)..=(lease, u64::MAX)).next();
                Err(next.map_or(u64::MAX, |(&(_, start), _)| start))
            }
        }
    }

    /// The read-ahead memory that is free. Runs that have stopped give theirs up once half of it is taken.
    pub fn read_ahead_room(&mut self, now: Moment) -> usize {
        while self.unread_bytes() > self.read_ahead_bytes / 2
            && let Some(key) = self.queue(Stage::Unread).first_due(now)
        {
            self.keep_or_free(key, now);
        }
        self.read_ahead_bytes.saturating_sub(self.unread_bytes())
    }

    /// Adds an extent in a gap. Only the part of it that lies in `wanted` is expected to be read.
    pub fn insert(&mut self, lease: LeaseId, range: Range<u64>, wanted: &Range<u64>) -> Arc<Extent> {
        let (wanted, extent) = (overlap(&range, wanted), Arc::new(Extent::new(range)));
        let entry = Entry {
            extent: extent.clone(),
            queued: None,
            unread_bytes: wanted.end.saturating_sub(wanted.start),
            wanted_to: wanted.end,
            read_to: 0,
            retention: Retention::Never,
        };
        self.entries.insert((lease, extent.range.start), entry);
        extent
    }

    /// As [`Self::insert`], for an extent that reaches past what has been asked for. `None` if there is no room.
    pub fn insert_ahead(
        &mut self,
        lease: LeaseId,
        range: Range<u64>,
        wanted: &Range<u64>,
        protected_until: Moment,
    ) -> Option<Arc<Extent>> {
        let bytes = Extent::new(range.clone()).memory_bytes();
        (self.unread_bytes() + bytes <= self.read_ahead_bytes).then(|| {
            let extent = self.insert(lease, range, wanted);
            self.enqueue((lease, extent.range.start), Stage::Unread, protected_until);
            extent
        })
    }

    /// Notes that `read` has taken its part of `extent`.
    pub fn record_read(
        &mut self,
        lease: LeaseId,
        extent: &Arc<Extent>,
        read: &Range<u64>,
        retention: Retention,
        now: Moment,
    ) {
        let (key, part) = ((lease, extent.range.start), overlap(&extent.range, read));
        let Some(entry) = self.entries.get_mut(&key).filter(|entry| Arc::ptr_eq(&entry.extent, extent))
        else {
            return;
        };
        let (is_first_read, is_reread) = (entry.read_to == 0, part.start < entry.read_to);
        entry.unread_bytes = entry.unread_bytes.saturating_sub(part.end - part.start);
        entry.read_to = entry.read_to.max(part.end);
        entry.retention = retention;
        let is_used_up = entry.unread_bytes == 0 && entry.read_to >= entry.wanted_to;
        let queued = entry.queued;
        if is_first_read {
            self.pass_over_extents_before(key, now);
        }
        match queued {
            None => self.keep_or_free(key, now),
            Some((Stage::Unread, _)) if is_used_up => self.keep_or_free(key, now),
            Some((Stage::Probation, due)) if is_reread && due + REUSE_DELAY <= now + PROBATION => {
                self.promote(key, now)
            }
            Some((Stage::Reused, due)) if due + REUSE_DELAY <= now + REUSED => self.promote(key, now),
            Some(_) => {}
        }
    }

    /// Removes an extent whose fetch failed, or whose only reader gave up.
    pub fn abandon(&mut self, lease: LeaseId, extent: &Arc<Extent>) {
        let key = (lease, extent.range.start);
        let is_abandoned = |entry: &Entry| entry.queued.is_none() || extent.has_failed();
        if self
            .entries
            .get(&key)
            .is_some_and(|entry| Arc::ptr_eq(&entry.extent, extent) && is_abandoned(entry))
        {
            self.remove(key);
        }
    }

    pub fn record_grown(&mut self, bytes: usize) {
        self.growth_backlog_bytes -= bytes;
    }

    /// Frees what was fetched ahead of runs that stopped long ago.
    pub fn expire_unread(&mut self, now: Moment) {
        while let Some((&(due, key), _)) = self.queue(Stage::Unread).order.first_key_value()
            && due + UNREAD_GRACE <= now
        {
            self.keep_or_free(key, now);
        }
    }

    /// A run that skips some bytes never reads its extents completely. They become evictable once the run has reached
    /// the next extent.
    fn pass_over_extents_before(&mut self, (lease, mut start): Key, now: Moment) {
        while let Some((&key, entry)) = self.entries.range((lease, 0)..(lease, start)).next_back()
            && entry.extent.range.end == start
            && matches!(entry.queued, Some((Stage::Unread, due)) if due > now + PASSED_GRACE)
        {
            self.enqueue(key, Stage::Unread, now + PASSED_GRACE);
            start = key.1;
        }
    }

    fn keep_or_free(&mut self, key: Key, now: Moment) {
        let entry = &self.entries[&key];
        let (bytes, retention) = (entry.extent.memory_bytes(), entry.retention);
        if retention != Retention::Never && self.make_room(bytes, retention, now) {
            self.enqueue(key, Stage::Probation, now + PROBATION);
        } else {
            self.remove(key);
        }
    }

    /// Whether [`Retention::IfCheap`] would keep an extent now. Unless `may_evict`, only free room counts.
    pub fn keeps_cheaply(&self, bytes: usize, may_evict: bool, now: Moment) -> bool {
        if self.lacks_room(bytes) {
            may_evict
                && [Stage::Reused, Stage::Probation]
                    .iter()
                    .any(|&stage| self.queue(stage).first_due(now).is_some())
        } else {
            self.growth_backlog_bytes < GROWTH_BACKLOG_BYTES / 2
        }
    }

    fn make_room(&mut self, bytes: usize, retention: Retention, now: Moment) -> bool {
        if bytes >= LARGE_BYTES && !self.lacks_room(bytes) {
            return self.request_growth(bytes) || retention != Retention::IfCheap;
        }
        let probation_over = if retention == Retention::Urgent { now + PROBATION } else { now };
        while self.lacks_room(bytes) {
            let victim = (self.queue(Stage::Reused).first_due(now))
                .or_else(|| self.queue(Stage::Probation).first_due(probation_over));
            match victim.filter(|_| bytes <= self.cache_bytes) {
                Some(key) => self.remove(key),
                None => return false,
            }
        }
        true
    }

    fn request_growth(&mut self, bytes: usize) -> bool {
        let is_keeping_up = self.growth_backlog_bytes < GROWTH_BACKLOG_BYTES;
        if is_keeping_up {
            self.growth_backlog_bytes += bytes;
            self.growth.push(bytes);
        }
        is_keeping_up
    }

    fn lacks_room(&self, bytes: usize) -> bool {
        let large = self.queue(Stage::Probation).large_extents + self.queue(Stage::Reused).large_extents;
        self.kept_bytes() + bytes > self.cache_bytes || (bytes >= LARGE_BYTES && large >= MAX_LARGE_EXTENTS)
    }

    fn promote(&mut self, key: Key, now: Moment) {
        self.enqueue(key, Stage::Reused, now + REUSED);
        while let reused = self.queue(Stage::Reused)
            && (reused.bytes > self.cache_bytes / 4 * 3 || reused.large_extents > MAX_LARGE_EXTENTS / 4 * 3)
            && let Some(oldest) = reused.first_due(now + REUSED)
        {
            self.enqueue(oldest, Stage::Probation, now);
        }
    }

    fn queue(&self, stage: Stage) -> &Queue {
        &self.queues[stage as usize]
    }

    fn enqueue(&mut self, key: Key, stage: Stage, due: Moment) {
        let entry = self.entries.get_mut(&key).expect("only entries of the index are queued");
        let (bytes, before) = (entry.extent.memory_bytes(), entry.queued.replace((stage, due)));
        self.dequeue(key, before);
        let queue = &mut self.queues[stage as usize];
        queue.order.insert((due, key), bytes);
        queue.bytes += bytes;
        queue.large_extents += usize::from(bytes >= LARGE_BYTES);
    }

    fn dequeue(&mut self, key: Key, queued: Option<(Stage, Moment)>) {
        let Some((stage, due)) = queued else { return };
        let queue = &mut self.queues[stage as usize];
        let bytes = queue.order.remove(&(due, key)).expect("an entry knows its place in its queue");
        queue.bytes -= bytes;
        queue.large_extents -= usize::from(bytes >= LARGE_BYTES);
    }

    fn remove(&mut self, key: Key) {
        let entry = self.entries.remove(&key).expect("queues hold only entries of the index");
        self.dequeue(key, entry.queued);
        self.garbage.push(entry.extent);
    }
}
