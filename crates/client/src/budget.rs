//! A limit on memory that any number of threads share. The client bounds its buffered writes with it, and the mount
//! its requests in progress.
//!
//! Waiters are served in the order of their arrival, because small requests would otherwise starve large ones.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use catena_os::{Condvar, Mutex, MutexGuard, clock};

use crate::interrupt;

/// A number of bytes that threads take, as [`Credit`], before they allocate. A thread that would exceed it waits.
pub struct Budget {
    limit_bytes: usize,
    ledger: Mutex<Ledger>,
}

#[derive(Default)]
struct Ledger {
    used_bytes: usize,
    overdraft_bytes: usize,
    queue: VecDeque<Arc<Waiter>>,
    /// When bytes were last taken or returned. `None` if the budget is not timed, which saves reading the clock.
    last_activity: Option<Instant>,
}

/// Each waiter has its own condition variable, so that returning one credit does not wake hundreds of threads.
struct Waiter {
    bytes: usize,
    is_served: AtomicBool,
    wake: Condvar,
}

impl Ledger {
    fn is_first(&self, waiter: &Arc<Waiter>) -> bool {
        self.queue.front().is_some_and(|first| Arc::ptr_eq(first, waiter))
    }

    fn set_used(&mut self, bytes: usize) {
        self.used_bytes = bytes;
        if let Some(last_activity) = &mut self.last_activity {
            *last_activity = clock::now();
        }
    }
}

impl Budget {
    /// A budget with nothing taken.
    pub fn new(limit_bytes: usize) -> Arc<Self> {
        Arc::new(Self { limit_bytes, ledger: Mutex::default() })
    }

    /// As [`Self::new`], but it also measures [`Self::idle_time`].
    pub fn timed(limit_bytes: usize) -> Arc<Self> {
        let budget = Self::new(limit_bytes);
        budget.ledger.lock().last_activity = Some(clock::now());
        budget
    }

    /// The limit, without any overdraft.
    pub fn limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    /// The sum of all outstanding credit.
    pub fn used_bytes(&self) -> usize {
        self.ledger.lock().used_bytes
    }

    /// How long ago bytes were last taken or returned. Zero unless the budget is [`Self::timed`].
    pub fn idle_time(&self) -> Duration {
        self.ledger.lock().last_activity.map_or(Duration::ZERO, clock::since)
    }

    /// Whether taking this much would go past the limit, overdraft aside.
    pub fn is_short_of(&self, bytes: usize) -> bool {
        self.ledger.lock().used_bytes + bytes > self.limit_bytes
    }

    /// Lets the budget exceed its limit by `bytes`, to make up for credit that stalled work holds. Zero ends that.
    pub fn allow_overdraft(&self, bytes: usize) {
        let mut ledger = self.ledger.lock();
        if std::mem::replace(&mut ledger.overdraft_bytes, bytes) < bytes {
            self.serve_queue(&mut ledger);
        }
    }

    /// Takes `bytes` only if they are free now and no other thread is waiting.
    pub fn try_take(self: &Arc<Self>, bytes: usize) -> Option<Credit> {
        let mut ledger = self.ledger.lock();
        (ledger.queue.is_empty() && self.charge(&mut ledger, bytes))
            .then(|| Credit { budget: self.clone(), bytes })
    }

    /// Waits for `bytes`, or until the thread's [`Interrupt`](crate::Interrupt) is raised. The first thread in the
    /// queue calls `make_room` before each round of waiting.
    pub(crate) fn take(self: &Arc<Self>, bytes: usize, make_room: impl Fn()) -> crate::Result<Credit> {
        self.take_with(bytes, |is_first| {
            if is_first {
                make_room();
            }
            interrupt::check()
        })
    }

    /// Waits for `bytes`, which must not exceed the limit.
    ///
    /// Before each round of waiting it calls `before_wait`, with no lock held, and tells it whether this thread is first
    /// in the queue. An error from `before_wait` ends the wait, unless the bytes were granted meanwhile.
    pub fn take_with<E>(
        self: &Arc<Self>,
        bytes: usize,
        before_wait: impl Fn(bool) -> Result<(), E>,
    ) -> Result<Credit, E> {
        assert!(bytes <= self.limit_bytes, "a request larger than the budget would wait for ever");
        if let Some(credit) = self.try_take(bytes) {
            return Ok(credit);
        }
        let waiter = Arc::new(Waiter { bytes, is_served: false.into(), wake: Condvar::new() });
        let mut ledger = self.ledger.lock();
        ledger.queue.push_back(waiter.clone());
        if ledger.is_first(&waiter) {
            self.serve_queue(&mut ledger);
        }
        while !waiter.is_served.load(Relaxed) {
            let was_first = ledger.is_first(&waiter);
            let outcome = MutexGuard::unlocked(&mut ledger, || before_wait(was_first));
            if waiter.is_served.load(Relaxed) {
                break;
            }
            if let Err(error) = outcome {
                ledger.queue.retain(|other| !Arc::ptr_eq(other, &waiter));
                self.serve_queue(&mut ledger);
                return Err(error);
            }
            // A thread that became first while the lock was released has missed its wake-up.
            if was_first == ledger.is_first(&waiter) {
                waiter.wake.wait_for(&mut ledger, interrupt::POLL_INTERVAL);
            }
        }
        Ok(Credit { budget: self.clone(), bytes })
    }

    /// Counts `bytes` as used if they fit, and returns whether they did.
    fn charge(&self, ledger: &mut Ledger, bytes: usize) -> bool {
        let used_bytes = ledger.used_bytes + bytes;
        let fits = used_bytes <= self.limit_bytes + ledger.overdraft_bytes;
        if fits {
            ledger.set_used(used_bytes);
        }
        fits
    }

    /// Takes the waiters' bytes on their behalf. If each waiter had to run before the next could be served, the
    /// scheduler's latency would limit throughput on a busy machine. The first waiter that does not fit is woken too,
    /// so that it can try to free memory.
    fn serve_queue(&self, ledger: &mut Ledger) {
        while let Some(first) = ledger.queue.front().cloned() {
            first.wake.notify_one();
            if !self.charge(ledger, first.bytes) {
                return;
            }
            first.is_served.store(true, Relaxed);
            ledger.queue.pop_front();
        }
    }
}

/// A share of a budget, returned when dropped.
pub struct Credit {
    budget: Arc<Budget>,
    bytes: usize,
}

impl Credit {
    /// The size of the share.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Moves `bytes` into a credit of their own. Panics if this credit has fewer.
    pub fn split_off(&mut self, bytes: usize) -> Self {
        self.bytes = self.bytes.checked_sub(bytes).expect("callers take enough credit for the worst case");
        Self { budget: self.budget.clone(), bytes }
    }
}

impl Drop for Credit {
    fn drop(&mut self) {
        if self.bytes > 0 {
            let mut ledger = self.budget.ledger.lock();
            let used_bytes = ledger.used_bytes - self.bytes;
            ledger.set_used(used_bytes);
            self.budget.serve_queue(&mut ledger);
        }
    }
}

#[cfg(test)]
mod tests {
    use catena_os::{mpsc, thread};
    use rustix::io::Errno;

    use super::*;
    use crate::Interrupt;

    #[test]
    fn a_waiting_large_request_is_not_overtaken() {
        let budget = Budget::new(10);
        let held = budget.try_take(6).unwrap();
        let (waiting, is_waiting) = mpsc::sync_channel(64);
        thread::scope(|scope| {
            let large = scope.spawn(|| budget.take(10, || waiting.send(()).unwrap()));
            is_waiting.recv().unwrap();
            assert!(budget.try_take(1).is_none());
            assert_eq!(budget.take_with(1, |_| Err(Errno::INTR)).err(), Some(Errno::INTR));
            drop(held);
            assert!(large.join().unwrap().is_ok());
        });
        assert!(budget.try_take(10).is_some());
    }

    #[test]
    fn an_interrupted_wait_leaves_the_queue() {
        let budget = Budget::new(10);
        let _held = budget.try_take(6).unwrap();
        let interrupt = Interrupt::default();
        assert!(interrupt.guard(|| budget.take(5, || interrupt.raise())).is_err());
        assert!(budget.try_take(4).is_some());
    }
}
