//! System calls that can block until the request that is being served has been answered.
//!
//! Time spent waiting for a core never counts towards a deadline, so a busy machine gets the same answers as an idle one.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError, TryRecvError, sync_channel};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use super::is_linux_at_least;
use super::thread_state::{ProcessorUse, ThreadState};

/// The second is counted in steps, so that a pause of this whole process uses up only one of them.
const STEPS: u32 = 100;
const STEP: Duration = Duration::from_millis(10);
/// A caller can give the thread as much to read as it likes.
const MAX_RUN_TIME: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_micros(100);
/// Each kernel function that waits for a page, or for its write-back, has one of these in its name.
const PAGE_WAITS: [&str; 4] = ["folio", "page", "fuse", "request_wait"];

/// Runs `work` on another thread, and gives up on it once it has slept for a second, so that the request is answered in
/// any case. That answer is what lets the other thread end.
pub fn with_deadline<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Option<T> {
    with_extensible_deadline(work, |_| false)
}

/// As [`with_deadline`], but waits another second whenever `extend` says so. Its argument says whether the thread was
/// woken at all in the last second.
pub fn with_extensible_deadline<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
    mut extend: impl FnMut(bool) -> bool,
) -> Option<T> {
    let thread = WatchedThread::start(work)?;
    let (mut steps, mut at_first_step) = (0, None);
    loop {
        match thread.outcome.recv_timeout(STEP) {
            Err(RecvTimeoutError::Timeout) => {}
            outcome => return outcome.ok(),
        }
        let (state, used) = thread.look()?;
        if state == ThreadState::Runnable {
            continue;
        }
        let first = *at_first_step.get_or_insert(used);
        steps += 1;
        if steps == STEPS {
            extend(used != first).then_some(())?;
            (steps, at_first_step) = (0, None);
        }
    }
}

/// Work that [`until_blocked`] has given up on.
pub struct Unfinished(Option<WatchedThread<()>>);

impl Unfinished {
    pub fn still_awaits_page(&self) -> bool {
        self.0.as_ref().is_some_and(|thread| {
            matches!(thread.look(), Some((ThreadState::Blocked, _)))
                && thread.may_await_page()
                && thread.outcome.try_recv() == Err(TryRecvError::Empty)
        })
    }
}

/// As [`with_deadline`], but gives up as soon as the system call that `work` makes waits for a page.
pub fn until_blocked(work: impl FnOnce() + Send + 'static) -> Result<(), Unfinished> {
    let thread = WatchedThread::start(work).ok_or(Unfinished(None))?;
    // A page fault of the thread's own can look the same, but not for long.
    let (mut times_blocked, mut slept) = (0, Duration::ZERO);
    while times_blocked < 3 && slept < STEPS * STEP {
        match thread.outcome.recv_timeout(POLL_INTERVAL) {
            Err(RecvTimeoutError::Timeout) => {}
            outcome => return outcome.map_err(|_| Unfinished(None)),
        }
        let Some((state, _)) = thread.look() else { break };
        times_blocked =
            if state == ThreadState::Blocked && thread.may_await_page() { times_blocked + 1 } else { 0 };
        if state != ThreadState::Runnable {
            slept += POLL_INTERVAL;
        }
    }
    Err(Unfinished(Some(thread)))
}

struct WatchedThread<T> {
    outcome: Receiver<T>,
    /// Its directory in `/proc`, once it has had a core.
    directory: Arc<OnceLock<PathBuf>>,
}

impl<T: Send + 'static> WatchedThread<T> {
    fn start(work: impl FnOnce() -> T + Send + 'static) -> Option<Self> {
        let ((finish, outcome), directory) = (sync_channel(1), Arc::new(OnceLock::new()));
        let own_directory = directory.clone();
        let run = move || {
            let link = std::fs::read_link("/proc/thread-self").unwrap_or_default();
            own_directory.get_or_init(|| Path::new("/proc").join(link));
            drop(finish.send(work()));
        };
        std::thread::Builder::new().name("may-block".into()).spawn(run).ok()?;
        Some(Self { outcome, directory })
    }

    /// Only the function in which the thread sleeps tells that from a wait for this process's memory map, which a thread
    /// that has no core can hold for long. Kernels before Linux 5.16 may not show the function.
    fn may_await_page(&self) -> bool {
        let function = self.directory.get().and_then(|it| std::fs::read_to_string(it.join("wchan")).ok());
        function.is_none_or(|it| PAGE_WAITS.iter().any(|word| it.contains(word)))
            || !is_linux_at_least((5, 16))
    }

    /// `None` if the thread has computed for too long.
    fn look(&self) -> Option<(ThreadState, ProcessorUse)> {
        let Some(directory) = self.directory.get() else {
            return Some((ThreadState::Runnable, ProcessorUse::default()));
        };
        let used = ProcessorUse::of(directory).unwrap_or_default();
        (used.run_time < MAX_RUN_TIME).then(|| (ThreadState::of(directory), used))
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
