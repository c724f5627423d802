//! Tells a call that hangs from a search for an order, which is bounded but can take minutes on a busy machine.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Instant;

/// The time by which all calls and faults must have ended. None may begin after it.
pub struct Deadline {
    at: Instant,
    unfinished: AtomicUsize,
}

impl Deadline {
    pub fn new(at: Instant) -> Self {
        Self { at, unfinished: AtomicUsize::new(0) }
    }

    pub fn apply_to<T>(&self, work: impl FnOnce() -> T) -> T {
        self.unfinished.fetch_add(1, SeqCst);
        let outcome = work();
        self.unfinished.fetch_sub(1, SeqCst);
        outcome
    }

    /// Times out only if some work has missed the deadline.
    pub fn receive<T>(&self, news: &Receiver<T>) -> Result<T, RecvTimeoutError> {
        match news.recv_timeout(self.at.saturating_duration_since(Instant::now())) {
            Err(RecvTimeoutError::Timeout) if self.unfinished.load(SeqCst) == 0 => Ok(news.recv()?),
            outcome => outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_late_call_hangs_but_a_late_verdict_is_awaited() {
        let (deadline, (reporter, news)) = (Deadline::new(Instant::now()), std::sync::mpsc::channel());
        assert_eq!(deadline.apply_to(|| deadline.receive(&news)), Err(RecvTimeoutError::Timeout));
        std::thread::spawn(move || {
            std::thread::sleep(Duration::from_millis(50));
            reporter.send(())
        });
        assert_eq!(deadline.receive(&news), Ok(()));
        assert_eq!(deadline.receive(&news), Err(RecvTimeoutError::Disconnected));
    }
}
