//! The drive's I/O queue: it decides which thread may use the device next.
//!
//! A device serves its own queue in an order that we cannot change, so a read or a sync waits behind every
//! checkpoint write that the device has been given. The device is therefore given only what it can finish in
//! about 40 ms, and other requests wait here, where [`schedule`] orders them by class.
//!
//! The queue runs no threads and does no I/O. A caller takes a [`Permit`], does its I/O on its own thread, and
//! drops the permit. While the device has room, that costs two short critical sections and no wake-up.
//!
//! A thread must not ask for a second permit while it holds one, and must not hold one while it waits for the
//! network: the time that a permit is held counts as the device's.

mod schedule;

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
pub use schedule::Class;
use schedule::{Schedule, Ticket};

/// A device that has requests and finishes none for this long counts as stalled.
const STALL: Duration = Duration::from_secs(1);
/// The most requests of one class that [`Queue::try_enter`] lets wait.
const MAX_WAITING: usize = 256;

/// One drive's queue. Any number of threads may use it, and its lock is never held during I/O.
pub struct Queue(Mutex<Schedule<Arc<Condvar>>>);

/// The right to use the device for one request, until it is dropped.
#[must_use]
pub struct Permit<'a> {
    queue: &'a Queue,
    ticket: Ticket,
}

/// The queue is full or the device has stalled. Another replica will answer sooner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the drive's queue is full, or the drive has stalled")]
pub struct Busy;

impl Default for Queue {
    fn default() -> Self {
        Self(Schedule::new(Instant::now()).into())
    }
}

impl Queue {
    /// Waits for as long as it takes. For work that only this drive can do; the caller must bound how many
    /// threads wait here.
    pub fn enter(&self, class: Class, bytes: u64) -> Permit<'_> {
        let mut schedule = self.0.lock();
        let ticket = schedule.try_start(class, bytes, Instant::now()).unwrap_or_else(|| {
            let (ticket, started) = enqueue(&mut schedule, class, bytes);
            started.wait_while(&mut schedule, |schedule| !schedule.has_started(ticket));
            ticket
        });
        Permit { queue: self, ticket }
    }

    /// As [`Self::enter`], for work that another replica could do. It fails at once if the queue is full or the
    /// device has stalled, and stops waiting if the device stalls meanwhile.
    ///
    /// A class with nothing at the device is never refused for a stall, so a very slow drive that holds the last
    /// copy of a chunk can still be read.
    pub fn try_enter(&self, class: Class, bytes: u64) -> Result<Permit<'_>, Busy> {
        let mut schedule = self.0.lock();
        let now = Instant::now();
        let is_stalled = schedule.stalled_for(now) >= STALL && schedule.started(class) > 0;
        if is_stalled || schedule.waiting(class) >= MAX_WAITING {
            return Err(Busy);
        }
        let ticket = match schedule.try_start(class, bytes, now) {
            Some(ticket) => ticket,
            None => wait_unless_stalled(&mut schedule, class, bytes)?,
        };
        Ok(Permit { queue: self, ticket })
    }

    /// Whether the device has had requests, and has finished none, for a second or more.
    pub fn is_stalled(&self) -> bool {
        self.stalled_for() >= STALL
    }

    /// How long the device has had requests without finishing any. Zero if it is idle.
    pub fn stalled_for(&self) -> Duration {
        self.0.lock().stalled_for(Instant::now())
    }

    /// How long ago the oldest unfinished request arrived, whether it is waiting or at the device.
    pub fn oldest_wait(&self) -> Duration {
        self.0.lock().oldest_arrival().map_or(Duration::ZERO, |arrival| arrival.elapsed())
    }

    /// The requests of a class that are at the device.
    pub fn started(&self, class: Class) -> usize {
        self.0.lock().started(class)
    }

    /// The requests of a class that have not been given to the device yet.
    pub fn waiting(&self, class: Class) -> usize {
        self.0.lock().waiting(class)
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let mut schedule = self.queue.0.lock();
        schedule.finish(self.ticket, Instant::now());
        start_waiters(&mut schedule);
    }
}

fn enqueue(schedule: &mut Schedule<Arc<Condvar>>, class: Class, bytes: u64) -> (Ticket, Arc<Condvar>) {
    let started = Arc::new(Condvar::new());
    (schedule.enqueue(class, bytes, started.clone(), Instant::now()), started)
}

fn start_waiters(schedule: &mut Schedule<Arc<Condvar>>) {
    while let Some(started) = schedule.start_next() {
        started.notify_one();
    }
}

fn wait_unless_stalled(
    schedule: &mut MutexGuard<'_, Schedule<Arc<Condvar>>>,
    class: Class,
    bytes: u64,
) -> Result<Ticket, Busy> {
    let (ticket, started) = enqueue(schedule, class, bytes);
    while !schedule.has_started(ticket) {
        let Some(left) = STALL.checked_sub(schedule.stalled_for(Instant::now())) else {
            schedule.withdraw(class, ticket);
            return Err(Busy);
        };
        started.wait_for(schedule, left);
    }
    Ok(ticket)
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHUNK: u64 = 4 << 20;

    #[test]
    fn a_stall_sends_waiting_and_new_readers_away_but_writers_wait_it_out() {
        let queue = Queue::default();
        let stuck = [queue.enter(Class::Read, CHUNK), queue.enter(Class::Read, CHUNK)];
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| drop(queue.enter(Class::LargeWrite, CHUNK)));
            assert_eq!(queue.try_enter(Class::Read, CHUNK).err(), Some(Busy));
            assert!(queue.is_stalled() && queue.oldest_wait() >= STALL);
            assert_eq!(queue.try_enter(Class::Read, 1).err(), Some(Busy));
            assert!(queue.waiting(Class::Read) == 0 && !writer.is_finished());
            drop(stuck);
        });
        assert!(queue.try_enter(Class::Read, CHUNK).is_ok());
        assert_eq!(queue.oldest_wait(), Duration::ZERO);
    }
}
