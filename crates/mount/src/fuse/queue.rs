//! Tells when a node can have no asynchronous write in flight.
//!
//! Such a write holds no lock, and a later request overtakes it if it has to wait for a place among the kernel's background
//! requests. So the arrival of a settle proves that all earlier writes have been received only if those places were not full.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;

use super::abi::{InHeader, opcode};

/// No release has given the kernel fewer places.
const MIN_PLACES: u64 = 256;

/// Counts the requests that may be background ones.
#[derive(Default)]
pub struct Queue {
    received: AtomicU64,
    ended: AtomicU64,
    /// The node of each write that has been received and has not ended.
    writes: Mutex<Vec<u64>>,
    /// Returns once [`Self::receive`] has been called for every request that the kernel has handed out.
    pub await_receivers: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

/// Keep it until the request has been answered.
pub struct Counted<'queue>(&'queue Queue, InHeader);

impl Queue {
    pub fn receive(&self, request: InHeader) -> Option<Counted<'_>> {
        match request.opcode {
            opcode::WRITE => self.writes.lock().push(request.node),
            opcode::READ | opcode::RELEASE | opcode::RELEASEDIR => {}
            _ => return None,
        }
        self.received.fetch_add(1, SeqCst);
        Some(Counted(self, request))
    }

    /// Call before a settle begins. Once its request has arrived, the result tells whether all of the node's writes have ended.
    pub fn watch(&self, node: u64) -> impl Fn() -> bool {
        let ended = self.ended.load(SeqCst);
        move || {
            self.await_receivers.get().inspect(|wait| wait()).is_some()
                && self.received.load(SeqCst) - ended < MIN_PLACES
                && !self.has_write(node)
        }
    }

    /// How many requests have been received and have not ended.
    pub fn in_flight(&self) -> u64 {
        let ended = self.ended.load(SeqCst);
        self.received.load(SeqCst) - ended
    }

    pub fn has_write(&self, node: u64) -> bool {
        self.writes.lock().contains(&node)
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        let Self(queue, request) = *self;
        if request.opcode == opcode::WRITE {
            let mut writes = queue.writes.lock();
            writes.iter().position(|&node| node == request.node).map(|index| writes.swap_remove(index));
        }
        queue.ended.fetch_add(1, SeqCst);
    }
}
