//! Tells a drop that waits for a modified page from one that waits for a page that is being read.
//!
//! Only the first kind of page has bytes that `sendfile` can take. A drop that waits for a page's lock shows neither. But whoever
//! keeps the lock of a modified page is waiting for its write-back, and the kernel's stack of that thread shows it.

use std::path::Path;

use super::paused::{sees_mount, threads_of};
use super::{DeviceNumber, ThreadState, kernel_functions, processes};

/// Each kernel function that waits for the write-back of one page has one of these in its name.
const WRITE_BACK_WAITS: [&str; 4] = ["launder", "wait_writeback", "on_folio_writeback", "on_page_writeback"];

/// Whether some thread may be waiting for the write-back of one of the mount's pages. A thread in `execve` can make this wait.
pub fn is_write_back_awaited(mount: DeviceNumber) -> bool {
    let own = std::process::id();
    let is_waiting = |process: u32, thread: u32| {
        let directory = format!("/proc/{thread}");
        ThreadState::of(Path::new(&directory)) == ThreadState::Blocked
            && (process == own || sees_mount(thread, mount))
            && match std::fs::read_to_string(format!("{directory}/stack")) {
                Ok(stack) => stack.contains("fuse_") && WRITE_BACK_WAITS.iter().any(|it| stack.contains(it)),
                // The kernel shows no stacks, unless the thread has just ended.
                Err(_) => Path::new(&directory).exists(),
            }
    };
    let has_waiter = |process| threads_of(process).into_iter().any(|thread| is_waiting(process, thread));
    has_waiter(own)
        || !kernel_functions::are_known()
        || processes::numbers_in("/proc").map_or(true, |all| all.into_iter().any(has_waiter))
}
