//! Puts the parts of a long asynchronous append in order.
//!
//! The kernel sends all the parts at once, and the mount's threads serve them side by side. A request does not say which
//! call it belongs to. So one that begins where a long, unanswered request ends is taken for the part after it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::io::Errno;

/// An earlier part may need the memory that the waiting parts have. The time is counted in steps, so that a pause of this
/// whole process uses up only one of them.
const MAX_IDLE_STEPS: u32 = 100;
const STEP: Duration = Duration::from_millis(100);

/// How a part was answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PartOutcome {
    Written,
    Failed(Errno),
}

/// The writes that have been received and not answered, other than write-backs.
#[derive(Default)]
pub struct WriteParts {
    /// By node and by the request's number, which rises in the order of sending.
    writes: Mutex<BTreeMap<(u64, u64), Write>>,
    answered: Condvar,
    /// Returns once [`Self::receive`] has been called for every write that the kernel has handed out.
    pub await_receivers: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

struct Write {
    bytes: Range<u64>,
    may_go_on: bool,
    /// It has its memory, and waits for no other part.
    is_running: bool,
    earlier_part: Option<PartOutcome>,
}

impl Write {
    fn is_followed_by(&self, next: &Self) -> bool {
        self.may_go_on && self.bytes.end == next.bytes.start
    }
}

impl WriteParts {
    pub fn receive(&self, node: u64, request: u64, bytes: Range<u64>, may_go_on: bool) {
        let write = Write { bytes, may_go_on, is_running: false, earlier_part: None };
        self.writes.lock().insert((node, request), write);
    }

    /// Call when a write begins to be served. If it `may_be_part` of an append, waits for the part before it, and returns
    /// that part's outcome. `may_be_later` says that its offset fits a part other than the first.
    pub fn await_turn(
        &self,
        node: u64,
        request: u64,
        may_be_later: bool,
        may_be_part: impl FnOnce() -> bool,
    ) -> Option<PartOutcome> {
        // A short last part is received sooner than the long one before it.
        self.await_receivers.get().filter(|_| may_be_later).inspect(|wait| wait());
        let (key, earlier) = ((node, request), (node, 0)..(node, request));
        let must_wait = |writes: &BTreeMap<_, Write>| {
            writes
                .get(&key)
                .is_some_and(|own| writes.range(earlier.clone()).any(|it| it.1.is_followed_by(own)))
        };
        let mut writes = self.writes.lock();
        let is_part = (must_wait(&writes) || writes.get(&key)?.earlier_part.is_some())
            && MutexGuard::unlocked(&mut writes, may_be_part);
        let mut idle_steps = 0;
        while is_part && must_wait(&writes) && idle_steps < MAX_IDLE_STEPS {
            let is_idle = self.answered.wait_for(&mut writes, STEP).timed_out()
                && !writes.range(earlier.clone()).any(|it| it.1.is_running);
            idle_steps += u32::from(is_idle);
        }
        let own = writes.get_mut(&key)?;
        own.is_running = true;
        own.earlier_part.filter(|_| is_part)
    }

    /// Whether the part after this request has come.
    pub fn has_next_part(&self, node: u64, request: u64) -> bool {
        self.await_receivers.get().inspect(|wait| wait());
        let writes = self.writes.lock();
        let mut later = writes.range((node, request)..(node, u64::MAX));
        writes.get(&(node, request)).is_some_and(|own| later.any(|it| own.is_followed_by(it.1)))
    }

    /// Only the first call for a request counts.
    pub fn answer(&self, node: u64, request: u64, outcome: PartOutcome) {
        let mut writes = self.writes.lock();
        let Some(write) = writes.remove(&(node, request)).filter(|write| write.may_go_on) else { return };
        for (_, next) in writes.range_mut((node, request)..(node, u64::MAX)) {
            if write.is_followed_by(next) {
                next.earlier_part = Some(outcome);
            }
        }
        self.answered.notify_all();
    }
}
