//! A number of bytes that threads share, first come, first served.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustix::io::Result;

const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// With nothing given back for this long, the holders are taken to be stalled.
const STUCK_AFTER: Duration = Duration::from_millis(500);

pub struct Budget(Mutex<State>);

struct State {
    free: usize,
    queue: VecDeque<Arc<Waiter>>,
    last_moved: Instant,
}

/// Each has its own signal, so that hundreds do not wake for one share.
struct Waiter {
    bytes: usize,
    is_served: AtomicBool,
    wake: Condvar,
}

impl State {
    /// Takes the waiters' shares for them. If each had to wake before the next could, a busy machine would let only
    /// as many through as it wakes threads one after another.
    fn serve_queue(&mut self) {
        while let Some(waiter) = self.queue.pop_front_if(|first| first.bytes <= self.free) {
            self.free -= waiter.bytes;
            waiter.is_served.store(true, Relaxed);
            waiter.wake.notify_one();
        }
    }
}

pub struct Share<'budget> {
    budget: &'budget Budget,
    bytes: usize,
}

impl Budget {
    pub fn new(bytes: usize) -> Self {
        Self(Mutex::new(State { free: bytes, queue: VecDeque::new(), last_moved: Instant::now() }))
    }

    pub fn try_take(&self, bytes: usize) -> Option<Share<'_>> {
        let mut state = self.0.lock();
        (state.queue.is_empty() && state.free >= bytes).then(|| {
            state.free -= bytes;
            self.share(&mut state, bytes)
        })
    }

    /// Waits for `bytes`. Meanwhile it calls `waiting` now and then, which may end the wait, and tells
    /// the first in line whether the budget is stuck.
    pub fn take(&self, bytes: usize, waiting: impl Fn(bool) -> Result<()>) -> Result<Share<'_>> {
        if let Some(share) = self.try_take(bytes) {
            return Ok(share);
        }
        let waiter = Arc::new(Waiter { bytes, is_served: false.into(), wake: Condvar::new() });
        let mut state = self.0.lock();
        state.queue.push_back(waiter.clone());
        state.serve_queue();
        while !waiter.is_served.load(Relaxed) {
            let is_first = Arc::ptr_eq(&state.queue[0], &waiter);
            if let Err(error) = waiting(is_first && state.last_moved.elapsed() > STUCK_AFTER) {
                state.queue.retain(|other| !Arc::ptr_eq(other, &waiter));
                state.serve_queue();
                return Err(error);
            }
            waiter.wake.wait_for(&mut state, LOOK_INTERVAL);
        }
        Ok(self.share(&mut state, bytes))
    }

    fn share(&self, state: &mut State, bytes: usize) -> Share<'_> {
        state.last_moved = Instant::now();
        Share { budget: self, bytes }
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        let mut state = self.budget.0.lock();
        state.free += self.bytes;
        state.last_moved = Instant::now();
        state.serve_queue();
    }
}

#[cfg(test)]
mod tests {
    use rustix::io::Errno;

    use super::*;

    #[test]
    fn a_small_request_does_not_overtake_a_large_one() {
        let budget = Budget::new(10);
        let held = budget.try_take(6).unwrap();
        std::thread::scope(|scope| {
            let large = scope.spawn(|| budget.take(10, |_| Ok(())).is_ok());
            while budget.0.lock().queue.is_empty() {
                std::thread::yield_now();
            }
            assert!(budget.try_take(1).is_none());
            assert_eq!(budget.take(1, |_| Err(Errno::INTR)).err(), Some(Errno::INTR));
            drop(held);
            assert!(large.join().unwrap());
        });
        assert!(budget.try_take(10).is_some());
    }
}
