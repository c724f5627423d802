//! A target's I/O statistics: totals for the manager, and the current load for work that should yield to clients.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use catena_chunks::Drive;
use catena_monitor::Histogram;
use catena_types::heartbeat::{Counters, FileTraffic};
use catena_types::{InodeId, Moment};
use parking_lot::{Mutex, MutexGuard};

use super::traffic::Traffic;

/// Clients count as active for this long after their last request.
const ACTIVE_FOR: Duration = Duration::from_secs(1);

/// One target's counters and latency histograms, and its requests in progress.
#[derive(Default)]
pub struct Meter {
    pub reads: Histogram,
    pub writes: Histogram,
    pub unrepairable: AtomicU64,
    totals: Mutex<Totals>,
    requests: Queue,
    /// Writes, probes and a joiner's copies. Reads from memory go on finishing while these are stuck.
    stores: Queue,
    last_request_ms: AtomicU64,
}

/// Work of one kind that is in progress.
#[derive(Default)]
struct Queue {
    length: AtomicU32,
    /// When a request last finished, or the queue last stopped being empty.
    progress_at_ms: AtomicU64,
}

impl Queue {
    fn enter(&self) -> Request<'_> {
        if self.length.load(Relaxed) == 0 {
            self.record_progress();
        }
        Request { others: self.length.fetch_add(1, Relaxed), queue: self }
    }

    fn record_progress(&self) {
        self.progress_at_ms.store(Moment::now().0.as_millis() as u64, Relaxed);
    }

    fn stuck_for(&self) -> Duration {
        if self.length.load(Relaxed) == 0 {
            return Duration::ZERO;
        }
        Moment::now() - Moment(Duration::from_millis(self.progress_at_ms.load(Relaxed)))
    }
}

#[derive(Default)]
struct Totals {
    counters: Counters,
    traffic: Traffic,
    /// Writes and probes in progress.
    busy: u32,
    /// When the counters were last brought up to date, and what the drive had moved by then.
    updated: (Moment, u64),
}

impl Meter {
    pub fn count(&self, change: impl FnOnce(&mut Counters)) {
        change(&mut self.totals.lock().counters);
    }

    pub fn count_read(&self, inode: InodeId, bytes: u64, as_tail: bool) {
        let Totals { counters, traffic, .. } = &mut *self.totals.lock();
        counters.reads += 1;
        counters.read_bytes += bytes;
        counters.read_bytes_as_tail += if as_tail { bytes } else { 0 };
        traffic.record(inode, bytes, 0);
    }

    /// Adds a write to its file's traffic. Only the head calls this, so that each write counts once.
    pub fn count_ordered(&self, inode: InodeId, bytes: u64) {
        self.totals.lock().traffic.record(inode, 0, bytes);
    }

    pub fn take_hot_files(&self) -> Vec<FileTraffic> {
        self.totals.lock().traffic.take(Moment::now())
    }

    /// Busy time includes that of writes still in progress, so that a stalled drive shows.
    pub fn counters(&self, drive: &Drive) -> Counters {
        self.update_busy_time(drive).counters
    }

    pub fn time_write<T>(&self, drive: &Drive, bytes: u32, write: impl FnOnce() -> T) -> T {
        let (_request, began) = (self.request(), Moment::now());
        let outcome = self.time_busy(drive, write);
        let took = Moment::now() - began;
        self.writes.record(took);
        self.count(|counters| {
            counters.writes += 1;
            counters.written_bytes += u64::from(bytes);
            counters.write_us += took.as_micros() as u64;
        });
        outcome
    }

    pub fn time_busy<T>(&self, drive: &Drive, work: impl FnOnce() -> T) -> T {
        let _store = self.store();
        self.update_busy_time(drive).busy += 1;
        let outcome = work();
        self.update_busy_time(drive).busy -= 1;
        outcome
    }

    fn update_busy_time(&self, drive: &Drive) -> MutexGuard<'_, Totals> {
        let mut totals = self.totals.lock();
        let (now, moved) = (Moment::now(), drive.moved_bytes());
        let (then, moved_then) = std::mem::replace(&mut totals.updated, (now, moved));
        if totals.busy > 0 {
            totals.counters.busy_us += (now - then).as_micros() as u64;
            totals.counters.busy_bytes += moved - moved_then;
        }
        totals
    }

    /// Counts a client's read or write as in progress until the result is dropped.
    pub fn request(&self) -> Request<'_> {
        self.last_request_ms.store(Moment::now().0.as_millis() as u64, Relaxed);
        self.requests.enter()
    }

    /// Counts a write to the drive as in progress until the result is dropped.
    pub fn store(&self) -> Request<'_> {
        self.stores.enter()
    }

    /// For how long work has been waiting with none of its kind finishing.
    pub fn stuck_for(&self) -> Duration {
        self.requests.stuck_for().max(self.stores.stuck_for())
    }

    pub fn requests(&self) -> u32 {
        self.requests.length.load(Relaxed)
    }

    pub fn has_active_clients(&self) -> bool {
        let last = Moment(Duration::from_millis(self.last_request_ms.load(Relaxed)));
        self.requests() > 0 || Moment::now() - last < ACTIVE_FOR
    }
}

/// Counts one request as in progress until it is dropped.
pub struct Request<'a> {
    /// How many others were in progress when it began.
    pub others: u32,
    queue: &'a Queue,
}

impl Drop for Request<'_> {
    fn drop(&mut self) {
        self.queue.record_progress();
        self.queue.length.fetch_sub(1, Relaxed);
    }
}
