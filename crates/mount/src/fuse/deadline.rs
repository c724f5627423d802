//! System calls that can block until the request that is being served has been answered.

use std::sync::mpsc::sync_channel;
use std::time::Duration;

const MAX_WAIT: Duration = Duration::from_secs(1);

/// Runs `work` on another thread, and gives up on it after a second, so that the request is answered in any case.
/// That answer is what lets the other thread end.
pub fn with_deadline<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Option<T> {
    let (finish, outcome) = sync_channel(1);
    std::thread::Builder::new().name("may-block".into()).spawn(move || drop(finish.send(work()))).ok()?;
    outcome.recv_timeout(MAX_WAIT).ok()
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
