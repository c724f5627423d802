//! The threads whose `open` has been answered with `ESTALE`, so that the kernel starts it over.
//!
//! The kernel does that once, and gives a second `ESTALE` to the application. The repeated call may find another file
//! under the name, so this is recorded for each thread and not for each file.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::io::Errno;

/// How long a repeated `open` is expected. It may also never come, if its lookup fails.
const LONGEST_RETRY: Duration = Duration::from_secs(60);
/// FUSE gives this ID to every thread outside the mount's PID namespace.
const ANY_HIDDEN_THREAD: u32 = 0;

#[derive(Default)]
pub struct Retries(Mutex<HashMap<u32, Instant>>);

impl Retries {
    /// Returns the error that makes the kernel repeat the thread's `open`.
    pub fn request(&self, thread: u32) -> Errno {
        let mut threads = self.0.lock();
        threads.retain(|_, since| since.elapsed() < LONGEST_RETRY);
        threads.insert(thread, Instant::now());
        Errno::STALE
    }

    /// Whether the `open` that `thread` is making now may be a repeated one.
    pub fn take(&self, thread: u32) -> bool {
        let mut threads = self.0.lock();
        let since =
            if thread == ANY_HIDDEN_THREAD { threads.get(&thread).copied() } else { threads.remove(&thread) };
        since.is_some_and(|since| since.elapsed() < LONGEST_RETRY)
    }
}
