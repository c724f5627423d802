//! Notices a SIGTERM that no thread can take.
//!
//! A thread that waits on a mount runs no signal handler, and the mount ends that wait only for a signal that would kill.
//! So the package's handler would make such a process outlive a SIGTERM that ends it without the package.

use std::{fs, mem};

use libc::SIGTERM;

/// Call from a thread that blocks SIGTERM. A signal that every thread blocks does not count: the program is delaying it.
pub fn is_awaiting_a_thread() -> bool {
    is_pending() && threads().any(|status| !blocks_sigterm(&status))
}

fn is_pending() -> bool {
    // SAFETY: zeros are a valid set, and the calls touch nothing else.
    unsafe {
        let mut pending = mem::zeroed();
        libc::sigpending(&mut pending) == 0 && libc::sigismember(&pending, SIGTERM) == 1
    }
}

/// The status of each thread of this process.
fn threads() -> impl Iterator<Item = String> {
    let entries = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    entries.filter_map(|entry| fs::read_to_string(entry.path().join("status")).ok())
}

/// A thread that has exited takes no signal, whatever its mask shows.
fn blocks_sigterm(status: &str) -> bool {
    let field = |name| status.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
    let mask = field("SigBlk:").and_then(|mask| u64::from_str_radix(mask, 16).ok());
    field("State:").is_none_or(|state| state.starts_with(['Z', 'X']))
        || mask.is_none_or(|mask| mask & 1 << (SIGTERM - 1) != 0)
}
