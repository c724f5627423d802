//! Lets the threads that keep leases alive run ahead of those that move bytes.
//!
//! On a saturated machine a heartbeat would otherwise wait its turn among hundreds of busy threads, and a
//! healthy server would lose its lease. It takes privileges; without them all threads stay equal.

use rustix::process::{getpid, getpriority_process, setpriority_process};
use std::sync::LazyLock;

const URGENCY: i32 = 15;

/// The niceness that the process was started with.
static USUAL: LazyLock<i32> = LazyLock::new(|| getpriority_process(Some(getpid())).unwrap_or(0));

/// For the calling thread, and any that it starts. It must do little work.
pub fn be_urgent() {
    let _ = setpriority_process(None, *USUAL - URGENCY);
}

pub(crate) fn be_usual() {
    let _ = setpriority_process(None, *USUAL);
}
