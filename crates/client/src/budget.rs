//! A bound on memory that holds however many callers there are.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};

use crate::{Result, interrupt};

pub(crate) struct Budget {
    limit_bytes: usize,
    ledger: Mutex<Ledger>,
}

#[derive(Default)]
struct Ledger {
    used_bytes: usize,
    overdraft_bytes: usize,
    /// First come, first served, or small writes would starve large ones.
    queue: VecDeque<Arc<Condvar>>,
}

impl Ledger {
    fn wake_first(&self) {
        if let Some(first) = self.queue.front() {
            first.notify_one();
        }
    }
}

impl Budget {
    pub fn new(limit_bytes: usize) -> Arc<Self> {
        Arc::new(Self { limit_bytes, ledger: Mutex::default() })
    }

    pub fn limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    pub fn used_bytes(&self) -> usize {
        self.ledger.lock().used_bytes
    }

    /// Whether taking this much would go past the limit, overdraft aside.
    pub fn is_short_of(&self, bytes: usize) -> bool {
        self.ledger.lock().used_bytes + bytes > self.limit_bytes
    }

    /// For while some of the budget is held by work that cannot finish.
    pub fn allow_overdraft(&self, bytes: usize) {
        self.ledger.lock().overdraft_bytes = bytes;
    }

    fn has_room(&self, ledger: &Ledger, bytes: usize) -> bool {
        ledger.used_bytes + bytes <= self.limit_bytes + ledger.overdraft_bytes
    }

    pub fn try_take(self: &Arc<Self>, bytes: usize) -> Option<Credit> {
        let mut ledger = self.ledger.lock();
        (ledger.queue.is_empty() && self.has_room(&ledger, bytes)).then(|| {
            ledger.used_bytes += bytes;
            Credit { budget: self.clone(), bytes }
        })
    }

    /// Waits for room. The first in line calls `make_room` before each round of waiting.
    pub fn take(self: &Arc<Self>, bytes: usize, make_room: impl Fn()) -> Result<Credit> {
        assert!(bytes <= self.limit_bytes, "a request larger than the budget would wait for ever");
        if let Some(credit) = self.try_take(bytes) {
            return Ok(credit);
        }
        let wake = Arc::new(Condvar::new());
        let is_first = |ledger: &Ledger| Arc::ptr_eq(&ledger.queue[0], &wake);
        let fits = |ledger: &Ledger| is_first(ledger) && self.has_room(ledger, bytes);
        let mut ledger = self.ledger.lock();
        ledger.queue.push_back(wake.clone());
        let mut outcome = Ok(());
        while outcome.is_ok() && !fits(&ledger) {
            if is_first(&ledger) {
                parking_lot::MutexGuard::unlocked(&mut ledger, &make_room);
            }
            if !fits(&ledger) {
                outcome = interrupt::wait(&wake, &mut ledger);
            }
        }
        ledger.queue.retain(|other| !Arc::ptr_eq(other, &wake));
        ledger.wake_first();
        outcome?;
        ledger.used_bytes += bytes;
        Ok(Credit { budget: self.clone(), bytes })
    }
}

/// A share of a budget, returned when dropped.
pub(crate) struct Credit {
    budget: Arc<Budget>,
    bytes: usize,
}

impl Credit {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn split_off(&mut self, bytes: usize) -> Self {
        self.bytes = self.bytes.checked_sub(bytes).expect("callers take enough credit for the worst case");
        Self { budget: self.budget.clone(), bytes }
    }
}

impl Drop for Credit {
    fn drop(&mut self) {
        if self.bytes > 0 {
            let mut ledger = self.budget.ledger.lock();
            ledger.used_bytes -= self.bytes;
            ledger.wake_first();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;
    use crate::Interrupt;

    #[test]
    fn a_waiting_large_request_is_not_overtaken() {
        let budget = Budget::new(10);
        let held = budget.try_take(6).unwrap();
        let (waiting, is_waiting) = mpsc::channel();
        std::thread::scope(|scope| {
            let large = scope.spawn(|| budget.take(10, || waiting.send(()).unwrap()));
            is_waiting.recv().unwrap();
            assert!(budget.try_take(1).is_none());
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
