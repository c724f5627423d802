//! The write-backs that have been received and not yet answered.
//!
//! Before Linux 6.16 the kernel queues a copy of a modified page, and takes the page for clean at once. Neither `munmap` nor a
//! drop waits for that copy, so the mount must, before it gives the file's lease back.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// From this version on, a page stays in the cache until its write-back has been answered.
pub const KEEPS_PAGES_IN_WRITE_BACK: (u32, u32) = (6, 16);
/// With this many unanswered, the kernel may be keeping others back for want of a place in its queue.
const CROWDED: usize = 1024;
/// Programs that keep storing can keep the kernel's queue that full for good. Only a drop holds them up.
const MAX_CROWDED_TIME: Duration = Duration::from_secs(1);

/// Their nodes, by the number of their request.
#[derive(Default)]
pub struct WriteBacks {
    nodes: Mutex<HashMap<u64, u64>>,
    answered: Condvar,
    received: AtomicUsize,
}

impl WriteBacks {
    pub fn receive(&self, request: u64, node: u64) {
        let mut all = self.nodes.lock();
        all.insert(request, node);
        self.received.fetch_add(1, SeqCst);
    }

    pub fn answer(&self, request: u64) {
        self.nodes.lock().remove(&request);
        self.answered.notify_all();
    }

    /// Returns once the kernel has no write-back left for `nodes`, whose pages have been dropped. `await_queue` must wait
    /// until the requests that the kernel has queued have been received.
    pub fn await_all(&self, nodes: &[u64], await_queue: impl Fn()) {
        let may_have_more = |all: &mut HashMap<u64, u64>| {
            all.len() >= CROWDED || all.values().any(|node| nodes.contains(node))
        };
        loop {
            self.answered.wait_while(&mut self.nodes.lock(), may_have_more);
            await_queue();
            if !may_have_more(&mut self.nodes.lock()) {
                return;
            }
        }
    }

    /// As [`Self::await_all`], for pages that stay. Programs may go on storing to those, so it waits only for the copies so far.
    /// Returns false if the kernel may still be keeping some of them back.
    pub fn await_earlier(&self, nodes: &[u64], await_queue: impl Fn()) -> bool {
        // The kernel keeps a page's second copy back until the first has been answered.
        for _ in 0..2 {
            if !self.receive_queued(&await_queue) {
                return false;
            }
            let mut all = self.nodes.lock();
            let earlier = Vec::from_iter(all.iter().filter(|it| nodes.contains(it.1)).map(|it| *it.0));
            self.answered.wait_while(&mut all, |all| earlier.iter().any(|it| all.contains_key(it)));
        }
        true
    }

    /// Repeats `await_queue` until the kernel has had too few write-backs in flight to keep any back.
    fn receive_queued(&self, await_queue: impl Fn()) -> bool {
        let deadline = Instant::now() + MAX_CROWDED_TIME;
        while Instant::now() < deadline {
            let mut all = self.nodes.lock();
            self.answered.wait_while_until(&mut all, |all| all.len() >= CROWDED, deadline);
            let answered_before = self.received.load(SeqCst) - all.len();
            drop(all);
            await_queue();
            if self.received.load(SeqCst) - answered_before < CROWDED {
                return true;
            }
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn a_wait_for_earlier_write_backs_includes_a_pages_second_copy() {
        let (write_backs, requests) = (&WriteBacks::default(), Cell::new(0));
        std::thread::scope(|scope| {
            let receive_copy = || {
                let request = requests.replace(requests.get() + 1);
                write_backs.receive(request, 7);
                scope.spawn(move || write_backs.answer(request));
            };
            assert!(write_backs.await_earlier(&[7], receive_copy));
            assert_eq!((requests.get(), write_backs.nodes.lock().len()), (2, 0));
        });
    }

    #[test]
    fn a_wait_for_earlier_write_backs_gives_up_while_the_kernel_may_have_a_backlog() {
        let write_backs = WriteBacks::default();
        let serve_full_queue = || {
            for request in 0..CROWDED as u64 {
                write_backs.receive(request, 8);
                write_backs.answer(request);
            }
        };
        assert!(!write_backs.await_earlier(&[7], serve_full_queue));
    }
}
