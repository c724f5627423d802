//! What the scheduler says of a thread, given its directory in `/proc`. No thread can make these files wait.

use std::path::Path;
use std::time::Duration;

const SHORTAGE_PAUSE: Duration = Duration::from_millis(10);

/// Whether a file of `/proc` could not be read for a reason that says nothing about its thread.
pub fn is_shortage(error: &std::io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM))
}

/// `None` if the thread has gone or is hidden. It waits out a shortage, because callers conclude from a thread's sleep or end that it
/// has no request on its way.
pub fn read_status(directory: &Path) -> Option<Vec<u8>> {
    loop {
        match try_read_status(directory) {
            Ok(status) => return status,
            Err(_) => std::thread::sleep(SHORTAGE_PAUSE),
        }
    }
}

/// As [`read_status`], but fails during a shortage.
pub fn try_read_status(directory: &Path) -> std::io::Result<Option<Vec<u8>>> {
    match std::fs::read(directory.join("status")) {
        Err(error) if is_shortage(&error) => Err(error),
        status => Ok(status.ok()),
    }
}

/// What a thread is doing at this moment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ThreadState {
    /// It has a core, or waits for one.
    Runnable,
    /// An ordinary signal would not wake it, as when it waits for a page or for a lock in the kernel.
    Blocked,
    /// Also for a thread that is stopped or gone, or that cannot be seen.
    Asleep,
}

impl ThreadState {
    pub fn of(directory: &Path) -> Self {
        Self::in_status(&read_status(directory).unwrap_or_default())
    }

    /// As [`Self::of`], but gives `None` where that would wait out a shortage.
    pub fn try_of(directory: &Path) -> Option<Self> {
        Some(Self::in_status(&try_read_status(directory).ok()?.unwrap_or_default()))
    }

    fn in_status(status: &[u8]) -> Self {
        match status.split(|&byte| byte == b'\n').find_map(|line| line.strip_prefix(b"State:\t")?.first()) {
            Some(b'R') => Self::Runnable,
            Some(b'D') => Self::Blocked,
            _ => Self::Asleep,
        }
    }
}

/// How much a thread has run since it started.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct ProcessorUse {
    pub run_time: Duration,
    /// How many times it has been given a core.
    turns: u64,
}

impl ProcessorUse {
    /// `None` also on a kernel that keeps no such count, and shows zeros.
    pub fn of(directory: &Path) -> Option<Self> {
        let counts = std::fs::read_to_string(directory.join("schedstat")).ok()?;
        let mut counts = counts.split_whitespace().filter_map(|count| count.parse().ok());
        let (run_time, turns) = (Duration::from_nanos(counts.next()?), counts.nth(1)?);
        (turns > 0).then_some(Self { run_time, turns })
    }
}
