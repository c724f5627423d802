//! System calls that can block until the request that is being served has been answered.

use std::sync::mpsc::{RecvTimeoutError, sync_channel};
use std::time::Duration;

/// The second is counted in steps, so that a pause of this whole process uses up only one of them.
const STEPS: u32 = 100;
const STEP: Duration = Duration::from_millis(10);

/// Runs `work` on another thread, and gives up on it after a second, so that the request is answered in any case.
/// That answer is what lets the other thread end.
pub fn with_deadline<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Option<T> {
    let (finish, outcome) = sync_channel(1);
    std::thread::Builder::new().name("may-block".into()).spawn(move || drop(finish.send(work()))).ok()?;
    let mut waits = (0..STEPS).map(|_| outcome.recv_timeout(STEP));
    waits.find(|waited| !matches!(waited, Err(RecvTimeoutError::Timeout)))?.ok()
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
