//! Keeps writes from queueing inside the device, where nothing can pass them.
//!
//! A sync is several requests, one after another, and each waits behind all that the device has been given.
//! So does every read. Behind a deep queue of checkpoint writes, a sync takes seconds and ends dozens of
//! writes at once. So the device is given only what it can finish in a moment, and the rest wait here.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_types::CHUNK_BYTES;
use parking_lot::{Condvar, Mutex};

/// Far longer than a sync takes on an idle drive, so that the window never limits its bandwidth.
const MOMENT: Duration = Duration::from_millis(40);
/// One write can move while another is synced.
const LEAST_BYTES: u64 = 2 * CHUNK_BYTES as u64;

#[derive(Default)]
pub struct Window(Mutex<State>);

#[derive(Default)]
struct State {
    open_bytes: u64,
    /// What the drive does in a [`MOMENT`], going by the latest write.
    width_bytes: u64,
    waiting: VecDeque<Arc<Condvar>>,
}

impl State {
    fn is_full(&self) -> bool {
        self.open_bytes >= self.width_bytes.max(LEAST_BYTES)
    }

    fn wake_first(&self) {
        self.waiting.front().filter(|_| !self.is_full()).inspect(|first| _ = first.notify_one());
    }
}

/// Held until the write is durable.
pub struct Opening<'a> {
    window: &'a Window,
    bytes: u64,
    /// Its own bytes and those ahead of it.
    queued_bytes: u64,
    began: Instant,
}

impl Window {
    /// First come, first served.
    pub fn enter(&self, bytes: u64) -> Opening<'_> {
        let mut state = self.0.lock();
        if state.is_full() || !state.waiting.is_empty() {
            let turn = Arc::new(Condvar::new());
            state.waiting.push_back(turn.clone());
            turn.wait_while(&mut state, |state| state.is_full() || !Arc::ptr_eq(&state.waiting[0], &turn));
            state.waiting.pop_front();
        }
        state.open_bytes += bytes;
        state.wake_first();
        Opening { window: self, bytes, queued_bytes: state.open_bytes, began: Instant::now() }
    }
}

impl Drop for Opening<'_> {
    fn drop(&mut self) {
        let mut state = self.window.0.lock();
        state.open_bytes -= self.bytes;
        let fitting_bytes = (self.queued_bytes as f64 * MOMENT.div_duration_f64(self.began.elapsed())) as u64;
        // It at most doubles in a round: a rested device may take a burst far faster than it can go on.
        state.width_bytes = fitting_bytes.min(state.width_bytes + self.bytes);
        state.wake_first();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_beyond_the_window_wait_until_one_ends() {
        let window = Window::default();
        let first = window.enter(LEAST_BYTES);
        std::thread::scope(|scope| {
            scope.spawn(|| window.enter(1).bytes);
            while window.0.lock().waiting.is_empty() {
                std::thread::yield_now();
            }
            assert_eq!(window.0.lock().open_bytes, LEAST_BYTES);
            drop(first);
        });
        assert_eq!(window.0.lock().open_bytes, 0);
    }
}
