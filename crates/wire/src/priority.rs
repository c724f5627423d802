//! Lets the threads that keep leases alive run ahead of those that move bytes.
//!
//! On a saturated machine a heartbeat would otherwise wait its turn among hundreds of busy threads, and a
//! healthy server would lose its lease. It takes privileges; without them all threads stay equal.
//!
//! A thread inherits the priority of the one that starts it, so whatever an urgent thread may start calls
//! [`be_usual`] first.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::process::{getpid, getpriority_process, setpriority_process};

const URGENCY: i32 = 15;

/// The niceness that the process was started with.
static USUAL: LazyLock<i32> = LazyLock::new(|| getpriority_process(Some(getpid())).unwrap_or(0));
static CONNECTIONS_ARE_URGENT: AtomicBool = AtomicBool::new(false);

/// For the calling thread, which must do little work.
pub fn be_urgent() {
    let _ = setpriority_process(None, *USUAL - URGENCY);
}

pub fn be_usual() {
    let _ = setpriority_process(None, *USUAL);
}

/// For a process whose leases depend on [`crate::runtime`], and which does nothing heavy there. Call it before that
/// is first used.
pub fn make_connections_urgent() {
    CONNECTIONS_ARE_URGENT.store(true, Relaxed);
}

pub(crate) fn start_runtime_thread() {
    if CONNECTIONS_ARE_URGENT.load(Relaxed) {
        be_urgent();
    }
}
