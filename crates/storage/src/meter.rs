//! What a target has done, for the manager; and how busy it is, for work that should yield to clients.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use catena_chunks::Drive;
use catena_monitor::Histogram;
use catena_types::heartbeat::{Counters, FileTraffic};
use catena_types::{InodeId, Moment};
use parking_lot::{Mutex, MutexGuard};

use crate::traffic::Traffic;

/// Clients count as active for this long after their last request.
const ACTIVE_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Meter {
    pub reads: Histogram,
    pub writes: Histogram,
    pub unmendable: AtomicU64,
    totals: Mutex<Totals>,
    requests: AtomicU32,
    last_request_ms: AtomicU64,
}

#[derive(Default)]
struct Totals {
    counters: Counters,
    traffic: Traffic,
    /// Writes and probes in progress.
    busy: u32,
    /// When the counters were last brought up to date, and what the drive had moved by then.
    settled: (Moment, u64),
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
        traffic.note(inode, bytes, 0);
    }

    /// For the head alone, so that a write counts once.
    pub fn count_ordered(&self, inode: InodeId, bytes: u64) {
        self.totals.lock().traffic.note(inode, 0, bytes);
    }

    pub fn take_hot_files(&self) -> Vec<FileTraffic> {
        self.totals.lock().traffic.take(Moment::now())
    }

    /// Busy time includes that of writes still in progress, so that a stalled drive shows.
    pub fn counters(&self, drive: &Drive) -> Counters {
        self.settle(drive).counters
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
        self.settle(drive).busy += 1;
        let outcome = work();
        self.settle(drive).busy -= 1;
        outcome
    }

    fn settle(&self, drive: &Drive) -> MutexGuard<'_, Totals> {
        let mut totals = self.totals.lock();
        let (now, moved) = (Moment::now(), drive.moved_bytes());
        let (then, moved_then) = std::mem::replace(&mut totals.settled, (now, moved));
        if totals.busy > 0 {
            totals.counters.busy_us += (now - then).as_micros() as u64;
            totals.counters.busy_bytes += moved - moved_then;
        }
        totals
    }

    /// Counts a client's read or write as in progress until the result is dropped.
    pub fn request(&self) -> Request<'_> {
        self.last_request_ms.store(Moment::now().0.as_millis() as u64, Relaxed);
        Request { others: self.requests.fetch_add(1, Relaxed), meter: self }
    }

    pub fn requests(&self) -> u32 {
        self.requests.load(Relaxed)
    }

    pub fn has_active_clients(&self) -> bool {
        let last = Moment(Duration::from_millis(self.last_request_ms.load(Relaxed)));
        self.requests.load(Relaxed) > 0 || Moment::now() - last < ACTIVE_FOR
    }
}

pub struct Request<'a> {
    /// How many others were in progress when it began.
    pub others: u32,
    meter: &'a Meter,
}

impl Drop for Request<'_> {
    fn drop(&mut self) {
        self.meter.requests.fetch_sub(1, Relaxed);
    }
}
