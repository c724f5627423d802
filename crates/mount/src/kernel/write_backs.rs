//! The write-backs that have been received and not yet answered.
//!
//! Before Linux 6.16 the kernel queues a copy of a modified page, and takes the page for clean at once. Neither `munmap` nor a
//! drop waits for that copy, so the mount must, before it gives the file's lease back.

use std::collections::HashMap;

use parking_lot::{Condvar, Mutex};

/// From this version on, a page stays in the cache until its write-back has been answered.
pub const KEEPS_PAGES_IN_WRITE_BACK: (u32, u32) = (6, 16);
/// With this many unanswered, the kernel may be keeping others back for want of a place in its queue.
const CROWDED: usize = 1024;

/// Their nodes, by the number of their request.
#[derive(Default)]
pub struct WriteBacks {
    nodes: Mutex<HashMap<u64, u64>>,
    answered: Condvar,
}

impl WriteBacks {
    pub fn receive(&self, request: u64, node: u64) {
        self.nodes.lock().insert(request, node);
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
}
