//! System calls that can block until the request that is being served has been answered.

use std::path::Path;
use std::sync::mpsc::{RecvTimeoutError, sync_channel};
use std::time::{Duration, Instant};

/// The second is counted in steps, so that a pause of this whole process uses up only one of them.
const STEPS: u32 = 100;
const STEP: Duration = Duration::from_millis(10);
const MAX_RUN_TIME: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_micros(100);

/// Runs `work` on another thread, and gives up on it after a second, so that the request is answered in any case.
/// That answer is what lets the other thread end.
pub fn with_deadline<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Option<T> {
    let (finish, outcome) = sync_channel(1);
    std::thread::Builder::new().name("may-block".into()).spawn(move || drop(finish.send(work()))).ok()?;
    let mut waits = (0..STEPS).map(|_| outcome.recv_timeout(STEP));
    waits.find(|waited| !matches!(waited, Err(RecvTimeoutError::Timeout)))?.ok()
}

/// As [`with_deadline`], but also gives up as soon as the system call that `work` makes waits for a page.
pub fn until_blocked(work: impl FnOnce() + Send + 'static) {
    let ((start, started), began) = (sync_channel(1), Instant::now());
    let run = move || {
        let _ = start.send(std::fs::read_link("/proc/thread-self"));
        work();
    };
    let Ok(thread) = std::thread::Builder::new().name("may-block".into()).spawn(run) else { return };
    let status =
        started.recv().ok().and_then(Result::ok).map(|it| Path::new("/proc").join(it).join("status"));
    let is_blocked = |path| std::fs::read_to_string(path).is_ok_and(|status| status.contains("\nState:\tD"));
    // A page fault of the thread's own looks the same, but not for long.
    let mut times_blocked = 0;
    while !thread.is_finished() && times_blocked < 3 && began.elapsed() < MAX_RUN_TIME {
        times_blocked = if status.as_ref().is_some_and(is_blocked) { times_blocked + 1 } else { 0 };
        std::thread::sleep(POLL_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_that_waits_for_its_own_caller_is_given_up() {
        let (_answer, answered) = sync_channel::<()>(1);
        assert_eq!(with_deadline(move || answered.recv()), None);
    }
}
